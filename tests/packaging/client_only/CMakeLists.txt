# A game's client project, on an installation without the server.
cmake_minimum_required(VERSION 3.25)
project(client_only_test LANGUAGES C CXX)

find_package(tickwire REQUIRED COMPONENTS client c)

add_executable(hockey_client ${EXAMPLE_DIRECTORY}/hockey/client.cpp)
target_link_libraries(hockey_client PRIVATE tickwire::client)
add_subdirectory(${EXAMPLE_DIRECTORY}/c_client c_client)
