find_package(GTest REQUIRED)
find_package(rapidcheck REQUIRED)
include(GoogleTest)

add_library(fault_command_setup OBJECT support/fault_command_setup.cpp)
target_include_directories(fault_command_setup PRIVATE ${PROJECT_SOURCE_DIR}/src)
target_link_libraries(fault_command_setup PUBLIC tickwire_test_support)

# Adds the executable <directory>_test from the sources in tests/<directory>. Its tests carry the
# directory's name as their label.
function(tickwire_add_tests directory)
  file(GLOB sources CONFIGURE_DEPENDS ${directory}/*.cpp)
  if(NOT sources)
    return()
  endif()
  tickwire_add_internal_executable(${directory}_test SOURCES ${sources}
    LIBRARIES ${ARGN} GTest::gmock GTest::gtest_main rapidcheck)
  if(ARGN MATCHES "tickwire_test_support|tickwire_scenario|tickwire::server")
    target_link_libraries(${directory}_test PRIVATE fault_command_setup)
  endif()
  # Test bodies are long and run once, so further optimization costs more time than it saves.
  target_compile_options(${directory}_test PRIVATE -O1)
  target_compile_definitions(${directory}_test PRIVATE
    TICKWIRE_SOURCE_DIRECTORY="${PROJECT_SOURCE_DIR}"
    TICKWIRE_BINARY_DIRECTORY="${CMAKE_RUNTIME_OUTPUT_DIRECTORY}")
  # ctest starts the tests of the highest cost first.
  set(cost 0)
  if(directory STREQUAL simulation)
    set(cost 100)
  endif()
  gtest_discover_tests(${directory}_test DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60
    PROPERTIES LABELS ${directory} TIMEOUT 900 COST ${cost})
endfunction()

tickwire_add_tests(common tickwire_common)
tickwire_add_tests(world tickwire_world)
# The two forms of `operator new`, for support/allocation_counter.h.
set(allocation_wrappers -Wl,--wrap=_Znwm,--wrap=_ZnwmSt11align_val_t)
tickwire_add_tests(snapshot tickwire_snapshot ${allocation_wrappers})
tickwire_add_tests(transport tickwire_transport ${allocation_wrappers})
# The same tests of the cipher and of tokens, on the library of the self-contained client.
find_library(MBEDCRYPTO_LIBRARY mbedcrypto REQUIRED)
file(GLOB mbedtls_sources ${PROJECT_SOURCE_DIR}/src/transport/crypto/*_mbedtls.cpp)
tickwire_add_internal_executable(mbedtls_test
  SOURCES transport/aead_test.cpp transport/connect_token_test.cpp ${mbedtls_sources}
  LIBRARIES tickwire_transport ${MBEDCRYPTO_LIBRARY} GTest::gmock GTest::gtest_main rapidcheck)
add_test(NAME mbedtls_test COMMAND mbedtls_test)
tickwire_add_tests(client tickwire_client tickwire_runtime tickwire_test_support)
tickwire_add_tests(c_api tickwire_c tickwire_client tickwire_node tickwire_test_support)
tickwire_add_tests(match tickwire_test_support ${allocation_wrappers})
tickwire_add_tests(journal tickwire_test_support)
tickwire_add_tests(replication tickwire_replication ${allocation_wrappers})
tickwire_add_tests(store tickwire_local_cluster)
tickwire_add_tests(migration tickwire_migration tickwire_local_cluster tickwire_test_support)
tickwire_add_tests(sessions tickwire_node tickwire_test_support tickwire_client)
tickwire_add_tests(node tickwire_scenario)
tickwire_add_tests(runtime tickwire_local_cluster tickwire_test_support tickwire_client)
tickwire_add_tests(scenario tickwire_scenario)
tickwire_add_tests(arena arena_game tickwire_scenario)
tickwire_add_tests(box2d_shooter box2d_shooter_game tickwire_scenario)
tickwire_add_tests(simulation arena_game tickwire_scenario)
# These start real processes, so scripts/test.sh runs them apart from the others.
tickwire_add_tests(end_to_end arena_game box2d_shooter_game tickwire::server)
add_dependencies(end_to_end_test tickwire box2d_shooter coins_server probe_engine)
tickwire_add_internal_executable(probe_engine SOURCES end_to_end/probe_engine/main.cpp
  LIBRARIES tickwire::c_server fmt::fmt)
target_compile_features(probe_engine PRIVATE cxx_std_20)
configure_file(end_to_end/probe_engine/game.toml ${CMAKE_RUNTIME_OUTPUT_DIRECTORY}/probe.toml
  COPYONLY)
foreach(number 1 2)
  tickwire_add_internal_executable(test_server_${number} SOURCES end_to_end/test_server/main.cpp
    LIBRARIES tickwire::server)
  target_compile_definitions(test_server_${number} PRIVATE TEST_SERVER_BUILD="test-${number}")
  add_dependencies(end_to_end_test test_server_${number})
endforeach()
# An engine's runtime cannot load a library that was built with a sanitizer.
if(NOT CMAKE_CXX_FLAGS MATCHES "-fsanitize")
  tickwire_add_tests(end_to_end_engines tickwire::server)
  add_dependencies(end_to_end_engines_test tickwire tickwire_godot_client tickwire_godot_server)
endif()

if(TICKWIRE_BUILD_FUZZERS)
  file(GLOB fuzz_sources CONFIGURE_DEPENDS fuzz/*_fuzzer.cpp)
  foreach(source IN LISTS fuzz_sources)
    cmake_path(GET source STEM name)
    tickwire_add_internal_executable(${name} SOURCES ${source}
      LIBRARIES tickwire_scenario fault_command_setup -fsanitize=fuzzer)
    # The fuzzer adds to its corpus, so it gets a copy. scripts/fuzz.sh updates the archives.
    set(corpus ${CMAKE_CURRENT_BINARY_DIR}/corpus/${name})
    set(archive ${CMAKE_CURRENT_SOURCE_DIR}/fuzz/corpus/${name}.tar.xz)
    file(MAKE_DIRECTORY ${corpus})
    if(EXISTS ${archive})
      file(ARCHIVE_EXTRACT INPUT ${archive} DESTINATION ${corpus})
    endif()
    add_test(NAME ${name} COMMAND ${name} -seed=1 -max_total_time=10 -timeout=60 ${corpus})
    set_tests_properties(${name} PROPERTIES LABELS fuzz)
  endforeach()
endif()
