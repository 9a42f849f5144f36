# Compiles for x86-64 Linux with Clang and libc++, the standard library of Apple's, Android's and
# Emscripten's toolchains.
set(CMAKE_C_COMPILER clang-19)
set(CMAKE_CXX_COMPILER clang++-19)
set(CMAKE_CXX_FLAGS_INIT -stdlib=libc++)
