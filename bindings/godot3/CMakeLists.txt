# Builds the add-on, with its libraries, in addons/tickwire of the build directory.
cmake_minimum_required(VERSION 3.25)
project(tickwire_godot3 LANGUAGES CXX)

if(NOT TARGET tickwire::c)
  find_package(tickwire REQUIRED COMPONENTS c c_server)
endif()

set(addon_directory ${CMAKE_BINARY_DIR}/addons/tickwire)
file(MAKE_DIRECTORY ${addon_directory})
file(GLOB scripts CONFIGURE_DEPENDS addons/tickwire/*.gd)
foreach(script IN LISTS scripts)
  configure_file(${script} ${addon_directory} COPYONLY)
endforeach()

foreach(side client server)
  add_library(tickwire_godot_${side} MODULE
    native/variant.cpp native/schema_functions.cpp native/${side}_functions.cpp)
  target_compile_features(tickwire_godot_${side} PRIVATE cxx_std_20)
  set_target_properties(tickwire_godot_${side} PROPERTIES
    CXX_VISIBILITY_PRESET hidden LIBRARY_OUTPUT_DIRECTORY ${addon_directory})
endforeach()
target_link_libraries(tickwire_godot_client PRIVATE tickwire::c)
target_link_libraries(tickwire_godot_server PRIVATE tickwire::c_server)
