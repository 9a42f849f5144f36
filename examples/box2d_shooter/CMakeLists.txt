cmake_minimum_required(VERSION 3.25)
project(box2d_shooter LANGUAGES CXX)

# A project that adds Tickwire with FetchContent or add_subdirectory already has the targets.
if(NOT TARGET tickwire::server)
  find_package(tickwire REQUIRED)
endif()
find_package(box2d 2.4 REQUIRED)

add_library(box2d_shooter_game STATIC bot.cpp game.cpp line_of_sight.cpp map.cpp physics.cpp)
target_include_directories(box2d_shooter_game INTERFACE ${PROJECT_SOURCE_DIR}/..)
target_link_libraries(box2d_shooter_game PUBLIC tickwire::client box2d::box2d)
set_source_files_properties(map.cpp PROPERTIES
  COMPILE_DEFINITIONS DEFAULT_MAP_DIRECTORY="${PROJECT_SOURCE_DIR}/maps")

add_executable(box2d_shooter main.cpp)
target_link_libraries(box2d_shooter PRIVATE box2d_shooter_game tickwire::server)

add_executable(box2d_shooter_node node_main.cpp)
target_link_libraries(box2d_shooter_node PRIVATE box2d_shooter_game tickwire::node)
