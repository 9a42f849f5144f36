cmake_minimum_required(VERSION 3.25)
project(hockey_c_client LANGUAGES C)

if(NOT TARGET tickwire::c)
  find_package(tickwire REQUIRED COMPONENTS c)
endif()

add_executable(hockey_c_client main.c)
# Prediction must round as the server does, which a fused multiply-add would not.
target_compile_options(hockey_c_client PRIVATE -ffp-contract=off)
target_link_libraries(hockey_c_client PRIVATE tickwire::c)
