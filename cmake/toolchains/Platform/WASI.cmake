# CMake 3.25 has no description of this platform.
set(WASI TRUE)
