find_package(benchmark REQUIRED)

# Each bench/NAME_bench.cpp becomes the executable NAME_bench. It may define its own `main`.
file(GLOB bench_sources CONFIGURE_DEPENDS *_bench.cpp)
foreach(source IN LISTS bench_sources)
  cmake_path(GET source STEM name)
  tickwire_add_internal_executable(${name} SOURCES ${source}
    LIBRARIES arena_game tickwire_c tickwire_scenario benchmark::benchmark_main)
endforeach()

file(GLOB codec_sources CONFIGURE_DEPENDS codec/*.cpp)
target_sources(codec_bench PRIVATE ${codec_sources})
target_include_directories(codec_bench PRIVATE .)
target_link_libraries(codec_bench PRIVATE tickwire_cli)
target_link_libraries(client_bench PRIVATE CLI11::CLI11)
pkg_check_modules(uring REQUIRED IMPORTED_TARGET liburing)
target_link_libraries(udp_send_bench PRIVATE PkgConfig::uring)
foreach(name IN ITEMS report_bench store_bench)
  target_compile_definitions(${name} PRIVATE TICKWIRE_SOURCE_DIRECTORY="${PROJECT_SOURCE_DIR}")
  target_link_libraries(${name} PRIVATE CLI11::CLI11)
endforeach()
target_compile_definitions(broadcast_bench PRIVATE TICKWIRE_SOURCE_DIRECTORY="${PROJECT_SOURCE_DIR}"
  TICKWIRE_BINARY_DIRECTORY="${CMAKE_RUNTIME_OUTPUT_DIRECTORY}")
add_dependencies(broadcast_bench tickwire)
