# The arena uses only the public headers, as any other game would.
add_library(arena_game STATIC
  ambient_objects.cpp bot.cpp combat.cpp game.cpp physics.cpp pickups.cpp placement.cpp
  player_input.cpp projectiles.cpp schema.cpp scoreboard.cpp settings.cpp)
target_include_directories(arena_game PUBLIC ${PROJECT_SOURCE_DIR}/games)
target_link_libraries(arena_game PUBLIC tickwire::client)
# Lets std::sqrt be one instruction, also in vectorized loops. It changes no result.
target_compile_options(arena_game PRIVATE -fno-math-errno)
tickwire_set_warnings(arena_game)

add_executable(tickwire main.cpp)
target_link_libraries(tickwire PRIVATE arena_game tickwire::server)
tickwire_set_warnings(tickwire)

add_executable(tickwire-web web/main.cpp)
target_link_libraries(tickwire-web PRIVATE
  arena_game tickwire::server CLI11::CLI11 fmt::fmt PkgConfig::microhttpd)
tickwire_set_warnings(tickwire-web)

option(TICKWIRE_BUILD_VIEWER "Build the program behind `tickwire play`; requires SDL2" ON)
if(TICKWIRE_BUILD_VIEWER)
  add_subdirectory(viewer)
endif()
