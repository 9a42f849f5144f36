# An image of a node. docs/containers.md explains it. From the repository's root:
#   docker build --file deploy/Dockerfile --tag tickwire .
FROM debian:12-slim AS build
WORKDIR /source
COPY scripts/packages.sh scripts/
RUN bash -ec 'source scripts/packages.sh; install_packages "${BUILD_PACKAGES[@]}"'
COPY . .
# For your own game, build its program that links tickwire::node here.
RUN scripts/build.sh tickwire && install -s build/release/bin/tickwire /usr/local/bin/tickwire

FROM debian:12-slim
COPY deploy/runtime-packages.txt /tmp/
RUN apt-get update -qq \
  && { cat /tmp/runtime-packages.txt; [ "$(uname -m)" != x86_64 ] || echo libipsec-mb1; } \
  | xargs apt-get install -y -qq --no-install-recommends \
  && rm -rf /var/lib/apt/lists/* /tmp/runtime-packages.txt \
  && install -d -o 10001 -g 10001 /var/lib/tickwire
COPY --from=build /usr/local/bin/tickwire /usr/local/bin/tickwire
USER 10001:10001
WORKDIR /var/lib/tickwire
# SIGTERM drains the node, so give it time: docker run --stop-timeout 3700.
ENTRYPOINT ["tickwire"]
CMD ["--help"]
