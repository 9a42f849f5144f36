# Compiles the XDP program to BPF, and embeds it in the runtime library as a list of bytes. This
# happens at configuration time, because the linter needs the list and builds nothing.
find_program(TICKWIRE_BPF_COMPILER NAMES clang-19 clang REQUIRED NO_CMAKE_FIND_ROOT_PATH)
set(xdp_sources ${PROJECT_SOURCE_DIR}/src/runtime/network/xdp)
set(xdp_output ${CMAKE_CURRENT_BINARY_DIR}/xdp)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS
  ${xdp_sources}/redirect.bpf ${xdp_sources}/redirect_key.h)
file(MAKE_DIRECTORY ${xdp_output})
# The kernel's headers are in the include directories of the target's compiler.
list(TRANSFORM CMAKE_CXX_IMPLICIT_INCLUDE_DIRECTORIES PREPEND -idirafter OUTPUT_VARIABLE xdp_flags)
execute_process(COMMAND ${TICKWIRE_BPF_COMPILER} -target bpfel -O2 -g -Wall -Werror ${xdp_flags}
  -ffile-compilation-dir=. -x c -c redirect.bpf -o ${xdp_output}/redirect.o
  WORKING_DIRECTORY ${xdp_sources} COMMAND_ERROR_IS_FATAL ANY)
file(READ ${xdp_output}/redirect.o xdp_bytes HEX)
string(REGEX REPLACE "(..)" "0x\\1," xdp_bytes "${xdp_bytes}")
file(CONFIGURE OUTPUT ${xdp_output}/redirect_bytes.inc CONTENT "${xdp_bytes}\n")
set_source_files_properties(${xdp_sources}/xdp_program.cpp PROPERTIES
  INCLUDE_DIRECTORIES ${xdp_output})
