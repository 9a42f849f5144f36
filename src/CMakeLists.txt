# A module depends only on modules above it. All above `runtime` perform no I/O, except the client's
# default UDP driver.
tickwire_add_module(common fmt::fmt)
tickwire_add_module(world tickwire_common hwy::hwy PkgConfig::xxhash)
tickwire_add_module(snapshot tickwire_world PkgConfig::isal)
tickwire_add_module(transport tickwire_snapshot OpenSSL::Crypto)
tickwire_add_module(client tickwire_transport)
target_include_directories(tickwire_client SYSTEM PRIVATE ${ASIO_INCLUDE_DIRECTORY})
add_library(tickwire::client ALIAS tickwire_client)

if(TICKWIRE_BUILD_SERVER)
  tickwire_add_module(match tickwire_transport PkgConfig::zstd)
  tickwire_add_module(journal tickwire_match)
  tickwire_add_module(replication tickwire_journal nlohmann_json::nlohmann_json)
  tickwire_add_module(node tickwire_replication)
  tickwire_add_module(runtime tickwire_node CURL::libcurl PkgConfig::microhttpd
    prometheus-cpp::core spdlog::spdlog Threads::Threads tomlplusplus::tomlplusplus)
  tickwire_add_module(scenario tickwire_runtime tickwire_client)
  tickwire_add_module(cli tickwire_scenario CLI11::CLI11)
  target_compile_definitions(tickwire_cli PRIVATE TICKWIRE_VERSION="${PROJECT_VERSION}")
  add_library(tickwire::server ALIAS tickwire_cli)
endif()
