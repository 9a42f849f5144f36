# Defines tickwire::client and tickwire::c, and tickwire::node, tickwire::server and
# tickwire::c_server if they are installed.
# `find_package(tickwire COMPONENTS client)` needs none of the server's dependencies, and
# `COMPONENTS c` or `c_server` needs no development package at all.
set(tickwire_components ${tickwire_FIND_COMPONENTS})
if(NOT tickwire_components)
  set(tickwire_components client)
  if(EXISTS ${CMAKE_CURRENT_LIST_DIR}/tickwire-server-targets.cmake)
    list(APPEND tickwire_components server)
  endif()
endif()

foreach(tickwire_component IN LISTS tickwire_components)
  if(NOT EXISTS ${CMAKE_CURRENT_LIST_DIR}/tickwire-${tickwire_component}-targets.cmake)
    set(tickwire_FOUND FALSE)
    set(tickwire_NOT_FOUND_MESSAGE "The component \"${tickwire_component}\" is not installed. \
The components are c, client and, unless built with TICKWIRE_BUILD_SERVER=OFF, node, server and \
c_server.")
    return()
  endif()
  set(tickwire_${tickwire_component}_FOUND TRUE)
endforeach()

include(${CMAKE_CURRENT_LIST_DIR}/dependencies.cmake)
include(${CMAKE_CURRENT_LIST_DIR}/tickwire-c-targets.cmake)
if(tickwire_c_server_FOUND)
  include(${CMAKE_CURRENT_LIST_DIR}/tickwire-c_server-targets.cmake)
endif()
if(tickwire_client_FOUND OR tickwire_node_FOUND OR tickwire_server_FOUND)
  tickwire_find_client_dependencies()
  include(${CMAKE_CURRENT_LIST_DIR}/tickwire-client-targets.cmake)
endif()
if(tickwire_node_FOUND OR tickwire_server_FOUND)
  tickwire_find_server_dependencies()
  include(${CMAKE_CURRENT_LIST_DIR}/tickwire-node-targets.cmake)
endif()
if(tickwire_server_FOUND)
  include(${CMAKE_CURRENT_LIST_DIR}/tickwire-server-targets.cmake)
endif()
