# The rules of `cmake --install`, and the Debian packages that `cpack` makes from them.
include(CMakePackageConfigHelpers)

set(package_directory ${CMAKE_INSTALL_LIBDIR}/cmake/tickwire)

# Installs the targets tickwire_<name> for each further argument, as one find_package component.
function(tickwire_install_component component)
  list(TRANSFORM ARGN PREPEND tickwire_ OUTPUT_VARIABLE targets)
  install(TARGETS ${targets} EXPORT tickwire-${component}-targets
    INCLUDES DESTINATION ${CMAKE_INSTALL_INCLUDEDIR})
  install(EXPORT tickwire-${component}-targets NAMESPACE tickwire::
    DESTINATION ${package_directory})
endfunction()

tickwire_install_component(c c)
# The static libraries of a self-contained build are for `add_subdirectory`.
if(NOT TICKWIRE_DEPENDENCY_SOURCES)
  tickwire_install_component(client common world snapshot transport client)
endif()
if(TICKWIRE_BUILD_SERVER)
  tickwire_install_component(node match journal replication store node runtime migration cli)
  tickwire_install_component(server test_support local_cluster scenario development_cli)
  tickwire_install_component(c_server c_server)
  install(DIRECTORY deploy scenarios DESTINATION ${CMAKE_INSTALL_DATADIR}/tickwire
    USE_SOURCE_PERMISSIONS)
endif()
if(TICKWIRE_BUILD_ARENA)
  install(TARGETS tickwire)
endif()
# A package of its own, so that the one for servers does not depend on SDL.
if(TARGET tickwire-play)
  install(TARGETS tickwire-play COMPONENT viewer)
  set(CPACK_DEBIAN_VIEWER_DESCRIPTION "The window behind `tickwire play`.")
  set(CPACK_DEBIAN_VIEWER_PACKAGE_DEPENDS "tickwire (= ${PROJECT_VERSION}), fonts-dejavu-core")
endif()
install(DIRECTORY include/tickwire TYPE INCLUDE)
install(CODE "
  set(source_directory [[${PROJECT_SOURCE_DIR}]])
  set(doc_directory [[${CMAKE_INSTALL_DOCDIR}]])
  set(data_directory [[${CMAKE_INSTALL_DATADIR}/tickwire]])
  set(include_directory [[${CMAKE_INSTALL_INCLUDEDIR}]])
  include([[${CMAKE_CURRENT_LIST_DIR}/install_manual.cmake]])")
install(DIRECTORY bindings examples DESTINATION ${CMAKE_INSTALL_DATADIR}/tickwire PATTERN build EXCLUDE)

# A release that breaks the source of a game needs a new major version.
write_basic_package_version_file(tickwireConfigVersion.cmake COMPATIBILITY SameMajorVersion)
install(FILES cmake/tickwireConfig.cmake cmake/dependencies.cmake
  ${PROJECT_BINARY_DIR}/tickwireConfigVersion.cmake DESTINATION ${package_directory})

# The static libraries need the development packages of their dependencies.
set(development_packages libfmt-dev libhwy-dev libisal-dev libssl-dev libxxhash-dev)
if(TICKWIRE_BUILD_SERVER)
  list(APPEND development_packages libcivetweb-dev libcli11-dev libcurl4-openssl-dev
    libmicrohttpd-dev libspdlog-dev libtomlplusplus-dev libzstd-dev nlohmann-json3-dev
    libbpf-dev libmnl-dev libpq-dev libsqlite3-dev libxdp-dev pkg-config prometheus-cpp-dev zlib1g-dev)
  # `scenario run` starts its own PostgreSQL. A node needs none on its machine.
  set(CPACK_DEBIAN_PACKAGE_SUGGESTS postgresql)
endif()
if(TICKWIRE_USE_IPSEC_MB)
  list(APPEND development_packages libipsec-mb-dev)
endif()
list(JOIN development_packages ", " CPACK_DEBIAN_PACKAGE_DEPENDS)
set(CPACK_GENERATOR DEB)
set(CPACK_DEB_COMPONENT_INSTALL ON)
set(CPACK_DEBIAN_UNSPECIFIED_PACKAGE_NAME tickwire)
set(CPACK_PACKAGE_CONTACT "Tickwire maintainers")
set(CPACK_PACKAGE_DESCRIPTION "Static C++ libraries, the C API, the tickwire command and examples.")
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_COMPRESSION_TYPE zstd)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_GENERATE_SHLIBS ON)
include(CPack)
