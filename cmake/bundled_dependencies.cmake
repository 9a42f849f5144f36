# Compiles the parts of the client's dependencies that it uses, from the source trees in
# TICKWIRE_DEPENDENCY_SOURCES, so that libtickwire needs only the operating system's libraries.

add_compile_options($<$<NOT:$<BOOL:${MSVC}>>:-ffunction-sections$<SEMICOLON>-fdata-sections>)

# Adds the static library `target` from files of the tree `name`, and installs the tree's licence.
function(tickwire_bundle_library name target)
  cmake_parse_arguments(PARSE_ARGV 2 arg "" "LICENSE_FILE;INCLUDE" "SOURCES")
  set(tree ${TICKWIRE_DEPENDENCY_SOURCES}/${name})
  if(NOT EXISTS ${tree}/${arg_LICENSE_FILE})
    message(FATAL_ERROR "TICKWIRE_DEPENDENCY_SOURCES has no source tree \"${name}\": \
${tree}/${arg_LICENSE_FILE} does not exist")
  endif()
  if(arg_SOURCES)
    list(TRANSFORM arg_SOURCES PREPEND ${tree}/)
    add_library(bundled_${name} STATIC ${arg_SOURCES})
    target_include_directories(bundled_${name} SYSTEM PUBLIC ${tree}/${arg_INCLUDE})
    set_target_properties(bundled_${name} PROPERTIES C_VISIBILITY_PRESET hidden
      COMPILE_WARNING_AS_ERROR OFF)
  else()
    add_library(bundled_${name} INTERFACE)
    target_include_directories(bundled_${name} SYSTEM INTERFACE ${tree}/${arg_INCLUDE})
  endif()
  add_library(${target} ALIAS bundled_${name})
  install(FILES ${tree}/${arg_LICENSE_FILE} DESTINATION licenses RENAME ${name}.txt)
endfunction()

if(NOT WASI)
  find_package(Threads REQUIRED)
endif()
tickwire_bundle_library(fmt fmt::fmt LICENSE_FILE LICENSE.rst INCLUDE include SOURCES src/format.cc)
tickwire_bundle_library(highway hwy::hwy LICENSE_FILE LICENSE INCLUDE .
  SOURCES hwy/aligned_allocator.cc hwy/per_target.cc hwy/targets.cc)
tickwire_bundle_library(xxhash tickwire::xxhash LICENSE_FILE LICENSE INCLUDE . SOURCES xxhash.c)

# A client rebuilds only the shards that it has lost, so ISA-L's portable code is fast enough.
tickwire_bundle_library(isal tickwire::isal LICENSE_FILE LICENSE INCLUDE include
  SOURCES erasure_code/ec_base.c erasure_code/ec_base_aliases.c)
file(COPY ${TICKWIRE_DEPENDENCY_SOURCES}/isal/include/ DESTINATION ${PROJECT_BINARY_DIR}/isal/isa-l)
target_include_directories(bundled_isal SYSTEM INTERFACE ${PROJECT_BINARY_DIR}/isal)

set(mbedtls_sources aes aesni base64 cipher cipher_wrap constant_time entropy entropy_poll gcm md
  platform_util sha256)
list(TRANSFORM mbedtls_sources REPLACE ".+" "library/\\0.c")
tickwire_bundle_library(mbedtls tickwire::mbedtls LICENSE_FILE LICENSE INCLUDE include
  SOURCES ${mbedtls_sources})
target_compile_definitions(bundled_mbedtls PUBLIC
  MBEDTLS_CONFIG_FILE="${CMAKE_CURRENT_LIST_DIR}/mbedtls_config.h")
