cmake_minimum_required(VERSION 3.25)
project(hockey LANGUAGES CXX)

# A project that adds Tickwire with FetchContent or add_subdirectory already has the targets.
if(NOT TARGET tickwire::server)
  find_package(tickwire REQUIRED)
endif()

add_executable(hockey server.cpp)
target_link_libraries(hockey PRIVATE tickwire::server)

add_executable(hockey_client client.cpp)
target_link_libraries(hockey_client PRIVATE tickwire::client)
