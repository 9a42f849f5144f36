cmake_minimum_required(VERSION 3.25)
project(coins_server LANGUAGES C)

if(NOT TARGET tickwire::c_server)
  find_package(tickwire REQUIRED COMPONENTS c_server)
endif()

add_executable(coins_server main.c)
target_link_libraries(coins_server PRIVATE tickwire::c_server)
# The game file names the program relative to itself.
file(GENERATE OUTPUT $<TARGET_FILE_DIR:coins_server>/coins.toml INPUT coins.toml)
