# Helpers that give every target of this project the same options.

function(tickwire_set_warnings target)
  target_compile_options(${target} PRIVATE -Wall -Wextra -Wshadow -Wno-missing-field-initializers)
  # Clang reports a deprecated call inside std::stable_sort of libstdc++ 12. GCC still checks ours.
  target_compile_options(${target} PRIVATE $<$<CXX_COMPILER_ID:Clang>:-Wno-deprecated-declarations>)
  # At -O3, GCC 12 reports these inside std::optional and std::string (its bugs 80635 and 105329).
  target_compile_options(${target} PRIVATE
    $<$<CXX_COMPILER_ID:GNU>:-Wno-maybe-uninitialized -Wno-restrict>)
endfunction()

# Adds the static library tickwire_<name> from the sources under src/<name>.
function(tickwire_add_module name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/src/${name}/*.cpp)
  add_library(tickwire_${name} STATIC ${sources})
  set_target_properties(tickwire_${name} PROPERTIES EXPORT_NAME internal_${name})
  target_compile_features(tickwire_${name} PUBLIC cxx_std_20)
  # A fused multiply-add rounds differently, so games must be compiled without contraction too.
  target_compile_options(tickwire_${name} PUBLIC $<$<COMPILE_LANGUAGE:CXX>:-ffp-contract=off>)
  target_include_directories(tickwire_${name}
    PUBLIC $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>
    PRIVATE ${PROJECT_SOURCE_DIR}/src)
  target_link_libraries(tickwire_${name} PUBLIC ${ARGN})
  tickwire_set_warnings(tickwire_${name})
endfunction()

# Removes the sources whose paths match `pattern` from the module `name`.
function(tickwire_exclude_sources name pattern)
  get_target_property(sources tickwire_${name} SOURCES)
  list(FILTER sources EXCLUDE REGEX ${pattern})
  set_target_properties(tickwire_${name} PROPERTIES SOURCES "${sources}")
endfunction()

# Adds a test, benchmark or fuzz executable, which may include internal headers.
function(tickwire_add_internal_executable name)
  cmake_parse_arguments(PARSE_ARGV 1 arg "" "" "SOURCES;LIBRARIES")
  add_executable(${name} ${arg_SOURCES})
  target_include_directories(${name} PRIVATE ${PROJECT_SOURCE_DIR}/src ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(${name} PRIVATE ${arg_LIBRARIES})
  tickwire_set_warnings(${name})
endfunction()
