pkg_check_modules(sdl REQUIRED IMPORTED_TARGET sdl2 SDL2_ttf)
find_file(ARENA_FONT_FILE DejaVuSansMono.ttf PATHS /usr/share/fonts PATH_SUFFIXES truetype/dejavu
  DOC "A TrueType font of fixed pitch, which the viewer loads at run time" REQUIRED)

add_executable(tickwire-play
  canvas.cpp hud.cpp live_session.cpp main.cpp net_graph.cpp playback.cpp scene.cpp)
target_compile_definitions(tickwire-play PRIVATE ARENA_FONT_FILE="${ARENA_FONT_FILE}")
target_link_libraries(tickwire-play PRIVATE
  arena_game tickwire::server CLI11::CLI11 fmt::fmt PkgConfig::sdl)
tickwire_set_warnings(tickwire-play)
