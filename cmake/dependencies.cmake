# Finds the libraries that Tickwire links, for its own build and for the installed package.
# scripts/packages.sh and install.cmake list their Debian packages.

macro(tickwire_find_client_dependencies)
  find_package(PkgConfig REQUIRED)
  find_package(fmt REQUIRED)
  find_package(hwy REQUIRED)
  find_package(OpenSSL 3 REQUIRED)
  find_package(Threads REQUIRED)
  pkg_check_modules(isal REQUIRED IMPORTED_TARGET libisal)
  pkg_check_modules(xxhash REQUIRED IMPORTED_TARGET libxxhash)
endmacro()

macro(tickwire_find_server_dependencies)
  find_package(CLI11 REQUIRED)
  find_package(CURL REQUIRED)
  find_package(nlohmann_json REQUIRED)
  find_package(prometheus-cpp REQUIRED)
  find_package(spdlog REQUIRED)
  find_package(tomlplusplus REQUIRED)
  pkg_check_modules(microhttpd REQUIRED IMPORTED_TARGET libmicrohttpd)
  pkg_check_modules(zstd REQUIRED IMPORTED_TARGET libzstd)
endmacro()
