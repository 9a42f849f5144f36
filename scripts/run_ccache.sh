#!/bin/sh
# Runs the compiler command in the arguments through ccache. When a precompiled header is rebuilt,
# ccache 4.7 hashes the outdated one instead of its sources, and can return that of another edit.
previous=
for argument; do
  case $previous$argument in -o*.gch | -o*.pch) rm -f "$argument" ;; esac
  previous=$argument
done
exec ccache "$@"
