cmake_minimum_required(VERSION 3.25)
project(tickwire VERSION 0.5.0 LANGUAGES C CXX
        DESCRIPTION "Authoritative game state server with hot standbys, and its client library")

include(CMakeDependentOption)
set(TICKWIRE_DEPENDENCY_SOURCES "" CACHE PATH
  "The source trees of the client's dependencies, to build only a self-contained client")
cmake_dependent_option(TICKWIRE_BUILD_SERVER "Build tickwire::server beside tickwire::client" ON
  "NOT TICKWIRE_DEPENDENCY_SOURCES" OFF)
cmake_dependent_option(TICKWIRE_BUILD_ARENA "Build the arena game and the tickwire command"
  ${PROJECT_IS_TOP_LEVEL} TICKWIRE_BUILD_SERVER OFF)
cmake_dependent_option(TICKWIRE_BUILD_TESTS "Build the tests and benchmarks"
  ${PROJECT_IS_TOP_LEVEL} TICKWIRE_BUILD_ARENA OFF)
option(TICKWIRE_BUILD_FUZZERS "Build the libFuzzer targets; requires Clang" OFF)
# Saves a server about 0.5 us per datagram (journal/cipher-and-keys.md). The library exists only for
# x86-64, and a client alone gains too little from it to justify the dependency.
cmake_dependent_option(TICKWIRE_USE_IPSEC_MB "Use intel-ipsec-mb instead of OpenSSL for AES-GCM" ON
  "TICKWIRE_BUILD_SERVER;CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64" OFF)

if(PROJECT_IS_TOP_LEVEL AND NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE Release CACHE STRING "The optimization level" FORCE)
endif()
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_POSITION_INDEPENDENT_CODE ON)
set(CMAKE_CXX_VISIBILITY_PRESET hidden)
set(CMAKE_VISIBILITY_INLINES_HIDDEN ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)

include(GNUInstallDirs)
include(cmake/dependencies.cmake)
include(cmake/targets.cmake)

if(TICKWIRE_DEPENDENCY_SOURCES)
  include(cmake/bundled_dependencies.cmake)
else()
  tickwire_find_client_dependencies()
endif()
if(TICKWIRE_BUILD_SERVER)
  tickwire_find_server_dependencies()
endif()

add_subdirectory(src)
if(TICKWIRE_BUILD_ARENA)
  add_subdirectory(games/arena)
endif()
if(TICKWIRE_BUILD_TESTS)
  enable_testing()
  add_subdirectory(tests)
  add_subdirectory(bench)
  add_subdirectory(examples/hockey)
  add_subdirectory(examples/box2d_shooter)
  add_subdirectory(examples/c_client)
  add_subdirectory(examples/c_server)
  # The sanitized libraries need the C++ part of the sanitizers' runtime.
  set_target_properties(coins_server PROPERTIES LINKER_LANGUAGE CXX)
  add_subdirectory(bindings/godot3)
  include(cmake/precompiled_headers.cmake)
endif()
if(PROJECT_IS_TOP_LEVEL AND NOT WASI)
  include(cmake/install.cmake)
endif()
