# Finds the libraries that Tickwire links, for its own build and for the installed package.
# scripts/packages.sh and install.cmake list their Debian packages.

# Defines the target tickwire::<name> for a library that installs no CMake package.
function(tickwire_find_library name header)
  if(NOT TARGET tickwire::${name})
    find_path(TICKWIRE_${name}_INCLUDE_DIRECTORY ${header} REQUIRED)
    find_library(TICKWIRE_${name}_LIBRARY ${name} REQUIRED)
    add_library(tickwire::${name} UNKNOWN IMPORTED GLOBAL)
    set_target_properties(tickwire::${name} PROPERTIES
      IMPORTED_LOCATION ${TICKWIRE_${name}_LIBRARY}
      INTERFACE_INCLUDE_DIRECTORIES ${TICKWIRE_${name}_INCLUDE_DIRECTORY})
  endif()
endfunction()

macro(tickwire_find_client_dependencies)
  find_package(fmt REQUIRED)
  find_package(hwy REQUIRED)
  find_package(OpenSSL 3 REQUIRED)
  find_package(Threads REQUIRED)
  tickwire_find_library(isal isa-l/erasure_code.h)
  tickwire_find_library(xxhash xxhash.h)
endmacro()

macro(tickwire_find_server_dependencies)
  find_package(PkgConfig REQUIRED)
  find_package(CLI11 REQUIRED)
  find_package(CURL REQUIRED)
  find_package(nlohmann_json REQUIRED)
  find_package(PostgreSQL REQUIRED)
  find_package(prometheus-cpp REQUIRED)
  find_package(spdlog REQUIRED)
  find_package(SQLite3 REQUIRED)
  find_package(tomlplusplus REQUIRED)
  pkg_check_modules(microhttpd REQUIRED IMPORTED_TARGET libmicrohttpd gnutls)
  pkg_check_modules(xdp REQUIRED IMPORTED_TARGET libxdp libbpf libmnl)
  pkg_check_modules(zstd REQUIRED IMPORTED_TARGET libzstd)
endmacro()
