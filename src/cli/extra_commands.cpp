#include "cli/commands.h"

namespace tickwire {

void add_extra_commands(CommandLine& command_line) {
  CLI::App& root = command_line.get_root();
  for (const ExtraCommand& extra : command_line.get_application().extra_commands) {
    const auto run = [&root, &extra] {
      return extra.run(root.get_subcommand(extra.name)->remaining());
    };
    // The command parses its own arguments, --help included.
    command_line.add_command(root, extra.name, extra.description, run)
        .prefix_command()
        ->set_help_flag();
  }
}

}  // namespace tickwire
