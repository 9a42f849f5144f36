#!/bin/sh
# Runs the compiler command in the arguments through ccache, which can return the precompiled header
# of another edit in two ways. Version 4.7 hashes an outdated output instead of its sources. And the
# preprocessor mode ignores comments, although GCC identifies a header by its whole content.
previous=
for argument; do
  case $previous$argument in -o*.gch | -o*.pch) rm -f "$argument" && export CCACHE_DEPEND=1 ;; esac
  previous=$argument
done
exec ccache "$@"
