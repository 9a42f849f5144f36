# Cross-compiles for Windows with Debian's MinGW-w64.
set(CMAKE_SYSTEM_NAME Windows)
set(CMAKE_SYSTEM_PROCESSOR x86_64)
set(CMAKE_C_COMPILER x86_64-w64-mingw32-gcc-posix)
set(CMAKE_CXX_COMPILER x86_64-w64-mingw32-g++-posix)
# GCC aligns the stack of a Windows thread to 16 bytes only, but spills AVX registers with
# instructions that need 32. The assembler replaces those with their unaligned forms.
set(CMAKE_CXX_FLAGS_INIT -Wa,-muse-unaligned-vector-move)
