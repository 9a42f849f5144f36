# A module depends only on modules above it. All above `runtime` perform no I/O, except the client's
# default UDP driver.
tickwire_add_module(common fmt::fmt hwy::hwy)
tickwire_add_module(world tickwire_common tickwire::xxhash)
# Only a server hashes whole worlds.
if(TICKWIRE_BUILD_SERVER AND CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64)
  set_source_files_properties(world/world_access.cpp PROPERTIES
    COMPILE_DEFINITIONS TICKWIRE_USE_XXHASH_DISPATCH)
endif()
if(CMAKE_SYSTEM_PROCESSOR MATCHES "^(aarch64|arm64|ARM64)$")
  # The kernels keep vectors in arrays and members, which SVE's types without a size do not allow.
  target_compile_definitions(tickwire_world PUBLIC
    "$<BUILD_INTERFACE:HWY_DISABLED_TARGETS=(HWY_SVE|HWY_SVE2|HWY_SVE_256|HWY_SVE2_128)>")
endif()
tickwire_add_module(snapshot tickwire_world tickwire::isal)
if(NOT TICKWIRE_BUILD_SERVER)
  tickwire_exclude_sources(snapshot "/snapshot/(encoder|history|measurement)/[^/]*$")
endif()
tickwire_add_module(transport tickwire_snapshot)
tickwire_exclude_sources(transport "/crypto/[^/]*$")
if(TICKWIRE_DEPENDENCY_SOURCES)
  target_sources(tickwire_transport PRIVATE
    transport/crypto/primitives_mbedtls.cpp transport/crypto/gcm_cipher_mbedtls.cpp)
  target_link_libraries(tickwire_transport PRIVATE tickwire::mbedtls)
else()
  target_sources(tickwire_transport PRIVATE transport/crypto/primitives_openssl.cpp)
  target_link_libraries(tickwire_transport PUBLIC OpenSSL::Crypto)
  if(TICKWIRE_USE_IPSEC_MB)
    target_sources(tickwire_transport PRIVATE transport/crypto/gcm_cipher_ipsec_mb.cpp)
    target_link_libraries(tickwire_transport PRIVATE IPSec_MB)
  else()
    target_sources(tickwire_transport PRIVATE transport/crypto/gcm_cipher_openssl.cpp)
  endif()
endif()
tickwire_add_module(client tickwire_transport $<$<NOT:$<BOOL:${WASI}>>:Threads::Threads>)
if(WASI)
  tickwire_exclude_sources(client "/udp/[^/]*$")
endif()
target_compile_definitions(tickwire_client PRIVATE
  "$<$<PLATFORM_ID:Windows>:_WIN32_WINNT=0x0A00;NOMINMAX>")
target_link_libraries(tickwire_client PRIVATE $<$<PLATFORM_ID:Windows>:ws2_32>)
add_library(tickwire::client ALIAS tickwire_client)
set_target_properties(tickwire_client PROPERTIES EXPORT_NAME client)
add_subdirectory(c_api)

if(TICKWIRE_BUILD_SERVER)
  tickwire_add_module(match tickwire_transport PkgConfig::zstd)
  tickwire_add_module(journal tickwire_match)
  tickwire_add_module(replication tickwire_journal nlohmann_json::nlohmann_json)
  tickwire_add_module(store tickwire_replication SQLite::SQLite3)
  tickwire_add_module(node tickwire_store)
  find_path(ROBIN_MAP_INCLUDE_DIRECTORY tsl/robin_map.h REQUIRED)
  target_include_directories(tickwire_node SYSTEM PRIVATE ${ROBIN_MAP_INCLUDE_DIRECTORY})
  tickwire_add_module(runtime tickwire_node CURL::libcurl PkgConfig::microhttpd
    prometheus-cpp::core spdlog::spdlog Threads::Threads tomlplusplus::tomlplusplus PkgConfig::xdp
    PostgreSQL::PostgreSQL)
  # Only the headers of Beast and Asio are used, so an installation does not depend on Boost.
  find_path(BOOST_INCLUDE_DIRECTORY boost/beast/websocket.hpp REQUIRED)
  target_include_directories(tickwire_runtime SYSTEM PRIVATE ${BOOST_INCLUDE_DIRECTORY})
  include(${PROJECT_SOURCE_DIR}/cmake/xdp_program.cmake)
  tickwire_add_module(migration tickwire_runtime)
  tickwire_add_module(cli tickwire_migration tickwire_client CLI11::CLI11)
  target_compile_definitions(tickwire_cli PRIVATE TICKWIRE_VERSION="${PROJECT_VERSION}")
  add_library(tickwire::node ALIAS tickwire_cli)
  set_target_properties(tickwire_cli PROPERTIES EXPORT_NAME node)

  # tickwire::node contains none of the following.
  tickwire_add_module(test_support tickwire_journal)
  # A weak reference does not make the linker extract the definition from an archive.
  target_link_options(tickwire_test_support INTERFACE
    LINKER:--undefined=tickwire_fault_command_handlers)
  tickwire_add_module(local_cluster tickwire_runtime)
  tickwire_add_module(scenario tickwire_local_cluster tickwire_test_support tickwire_client)
  tickwire_add_module(development_cli tickwire_cli tickwire_scenario)
  add_library(tickwire::server ALIAS tickwire_development_cli)
  set_target_properties(tickwire_development_cli PROPERTIES EXPORT_NAME server)
  add_subdirectory(c_api/server)
endif()
