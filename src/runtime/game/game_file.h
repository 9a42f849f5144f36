// The TOML file that describes a game whose server is a program of its own. See docs/engines.md.
#pragma once

#include <filesystem>

#include "tickwire/game.h"

namespace tickwire {

struct GameFile {
  // A constant, or the name of a number parameter.
  using Number = std::variant<double, std::string>;

  std::filesystem::path path;
  std::string text;
  std::string name;
  std::string build;
  std::vector<std::string> command;
  std::shared_ptr<const Schema> schema;
  std::vector<ParameterSpec> parameters;
  std::map<TypeId, std::string> capacity_parameters;
  std::optional<Number> relevance_radius;

  // The setup depends on no code of the game, so replays and checks need no engine.
  [[nodiscard]] MatchSetup make_setup(const MatchInfo& info, std::unique_ptr<Game> game) const;
};

// An error names the line.
Result<GameFile> parse_game_file(std::string text, const std::filesystem::path& path);
Result<GameFile> read_game_file(const std::filesystem::path& path);

// A node runs the file's command for each instance. Elsewhere, a match of this definition can apply
// state frames, but an attempt to run the game is an error.
[[nodiscard]] GameDefinition make_game_definition(GameFile file);
// Returns the file of a definition from make_game_definition, and null for any other.
[[nodiscard]] const GameFile* find_game_file(const GameDefinition& game);

}  // namespace tickwire
