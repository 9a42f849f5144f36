# A studio's project that fetches Tickwire from a git URL and builds the example game.
cmake_minimum_required(VERSION 3.25)
project(fetch_content_test LANGUAGES CXX)

include(FetchContent)
FetchContent_Declare(tickwire GIT_REPOSITORY ${REPOSITORY_URL} GIT_TAG ${REVISION})
FetchContent_MakeAvailable(tickwire)

add_subdirectory(${tickwire_SOURCE_DIR}/examples/hockey hockey)
