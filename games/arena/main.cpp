#include <unistd.h>

#include <cstring>
#include <filesystem>
#include <iostream>

#include "arena/bot.h"
#include "arena/game.h"
#include "tickwire/game_file_server.h"

namespace {

// Replaces this process with the viewer, which is installed beside it.
int execute_viewer(std::vector<std::string> arguments) {
  std::string path =
      std::filesystem::read_symlink("/proc/self/exe").replace_filename("tickwire-play");
  std::vector<char*> pointers{path.data()};
  for (std::string& argument : arguments) {
    pointers.push_back(argument.data());
  }
  pointers.push_back(nullptr);
  execv(path.c_str(), pointers.data());
  const char* cause = std::strerror(errno);
  std::cerr << "error: cannot run " << path << ": " << cause
            << "; build it with scripts/build.sh, or install the package tickwire-viewer\n";
  return 1;
}

}  // namespace

int main(int argc, char** argv) {
  return tickwire::run_game_file_command_line(
      {.game = arena::make_game_definition(),
       .create_bot = arena::create_bot,
       .extra_commands = {{"play", "Play the arena in a window, or watch a replay",
                           execute_viewer}}},
      argc, argv);
}
