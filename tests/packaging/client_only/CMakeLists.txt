# A game's client project, on an installation without the server.
cmake_minimum_required(VERSION 3.25)
project(client_only_test LANGUAGES C CXX)

# The version is the one that the manual of the first release names.
find_package(tickwire 0.1 REQUIRED COMPONENTS client c)

add_executable(hockey_client ${EXAMPLE_DIRECTORY}/hockey/client.cpp)
target_link_libraries(hockey_client PRIVATE tickwire::client)
add_subdirectory(${EXAMPLE_DIRECTORY}/c_client c_client)
