// What the command groups share. Each group has one file and one function in commands.h.
#pragma once

#include <CLI/CLI.hpp>
#include <functional>
#include <string>

#include "tickwire/server.h"
#include "tickwire/status.h"

namespace tickwire {

inline constexpr int kExitSuccess = 0;
inline constexpr int kExitFailure = 1;
inline constexpr int kExitBadInput = 2;

// Prints an error to standard error. Returns kExitSuccess for success, kExitBadInput for
// kInvalidArgument, and kExitFailure otherwise.
int report_status(const Status& status);

class CommandLine {
 public:
  // Runs after parsing, and returns the exit status.
  using Action = std::function<int()>;

  explicit CommandLine(const Application& application);

  [[nodiscard]] const Application& get_application() const { return application_; }
  CLI::App& get_root() { return root_; }

  // Returns the top-level command `name`, which only holds subcommands. The first call creates it.
  CLI::App& get_group(const std::string& name, const std::string& description);
  // Adds a subcommand of `parent`. Bind its options to an object that `action` keeps alive.
  CLI::App& add_command(CLI::App& parent, const std::string& name, const std::string& description,
                        Action action);

  int parse_and_run(int argc, char** argv);

 private:
  [[nodiscard]] int run_selected_action() const;

  const Application& application_;
  CLI::App root_;
  Action selected_action_;
};

}  // namespace tickwire
