set(sources broadcast_functions.cpp client_handle.cpp connection_functions.cpp demo_functions.cpp
  field_access.cpp play_functions.cpp schema_functions.cpp world_functions.cpp)
if(WASI)
  # tickwire.wasm, for bindings/javascript.
  add_executable(tickwire_wasm ${sources} javascript_glue.cpp)
  set_target_properties(tickwire_wasm PROPERTIES OUTPUT_NAME tickwire SUFFIX .wasm)
  target_include_directories(tickwire_wasm PRIVATE ${PROJECT_SOURCE_DIR}/src)
  target_link_libraries(tickwire_wasm PRIVATE tickwire_client)
  # It exports the functions that the binding names.
  file(GLOB scripts ${PROJECT_SOURCE_DIR}/bindings/javascript/*.js)
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${scripts})
  foreach(script IN LISTS scripts)
    file(READ ${script} text)
    string(REGEX MATCHALL "functions\\.tw_[a-z_]+" exports "${text}")
    list(TRANSFORM exports REPLACE "functions\\." "LINKER:--export=")
    target_link_options(tickwire_wasm PRIVATE ${exports})
  endforeach()
  target_link_options(tickwire_wasm PRIVATE -mexec-model=reactor
    LINKER:--strip-all,--stack-first,-z,stack-size=1048576)
  tickwire_set_warnings(tickwire_wasm)
  install(TARGETS tickwire_wasm DESTINATION .)
  install(FILES ${scripts} DESTINATION .)
  return()
endif()

# libtickwire: the client behind the C API. It exports only the tw_* functions.
add_library(tickwire_c SHARED ${sources})
add_library(tickwire::c ALIAS tickwire_c)
# SOVERSION is TW_API_VERSION.
set_target_properties(tickwire_c PROPERTIES OUTPUT_NAME tickwire EXPORT_NAME c SOVERSION 1
  LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/lib)
target_compile_definitions(tickwire_c PRIVATE TW_BUILDING_LIBRARY)
target_include_directories(tickwire_c
  PUBLIC $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>
  PRIVATE ${PROJECT_SOURCE_DIR}/src)
target_link_libraries(tickwire_c PRIVATE tickwire_client)
tickwire_set_warnings(tickwire_c)
if(LINUX)
  # Hidden visibility alone would still export the instantiations of standard templates.
  target_link_options(tickwire_c PRIVATE
    LINKER:--version-script=${CMAKE_CURRENT_SOURCE_DIR}/exports.map)
endif()
if(TICKWIRE_DEPENDENCY_SOURCES AND NOT MSVC)
  # The C++ runtime is inside the library too.
  target_link_options(tickwire_c PRIVATE -static-libstdc++ -static-libgcc LINKER:--gc-sections
    $<$<PLATFORM_ID:Windows>:-static>)
endif()
if(WIN32)
  set_target_properties(tickwire_c PROPERTIES PREFIX "")  # .NET looks for tickwire.dll.
endif()
