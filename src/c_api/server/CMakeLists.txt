# libtickwire_server: the game's side of a node's channel. It exports only the tw_server_* functions.
add_library(tickwire_c_server SHARED call_functions.cpp server_handle.cpp ../field_access.cpp)
add_library(tickwire::c_server ALIAS tickwire_c_server)
# SOVERSION is TW_SERVER_API_VERSION.
set_target_properties(tickwire_c_server PROPERTIES OUTPUT_NAME tickwire_server EXPORT_NAME c_server
  SOVERSION 1 LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/lib)
target_include_directories(tickwire_c_server PRIVATE ${PROJECT_SOURCE_DIR}/src)
# tickwire_test_support has the fault commands, which only a node with fault injection enables.
target_link_libraries(tickwire_c_server
  INTERFACE tickwire_c PRIVATE tickwire_runtime tickwire_client tickwire_test_support)
target_link_options(tickwire_c_server PRIVATE LINKER:--as-needed
  LINKER:--version-script=${CMAKE_CURRENT_SOURCE_DIR}/../exports.map)
tickwire_set_warnings(tickwire_c_server)
