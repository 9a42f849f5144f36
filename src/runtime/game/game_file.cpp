#include "runtime/game/game_file.h"

#include "match/event_types.h"
#include "match/game_exception.h"
#include "runtime/game/viewer_masks.h"
#include "runtime/system/system.h"
#include "runtime/system/toml_reader.h"

namespace tickwire {
namespace {

constexpr std::array<std::string_view, 4> kKindNames{"int", "float", "reference", "bytes"};
constexpr std::array<std::string_view, 4> kVisibilityNames{"all", "owner", "group", "server"};
constexpr double kMaxNumber = 1e15;

// Validates the schema after each addition, so that an error names the line of that addition.
class GameFileReader {
 public:
  explicit GameFileReader(GameFile& file) : file_(file), errors_(file.path.string()) {}

  Status read_file(const toml::table& table) {
    TomlTableReader root(table, "", errors_);
    file_.name = read_required_text(root, "name");
    file_.build = read_required_text(root, "build");
    file_.command = read_strings(root, "command");
    if (file_.command.empty()) {
      root.reject_value("command", "an array of the program and its arguments");
    }
    read_tables(root, "parameters", &GameFileReader::read_parameter);
    file_.relevance_radius = read_number_or_parameter<double>(root, "relevance_radius", kMaxNumber);
    read_tables(root, "types", &GameFileReader::read_type);
    read_tables(root, "inputs", &GameFileReader::read_input);
    if (const toml::node* const events = root.find_node("events");
        events != nullptr && events->is_array_of_tables()) {
      read_tables(root, "events", &GameFileReader::read_event);
    } else {
      for (std::string& name : read_strings(root, "events")) {
        schema_.add_event(std::move(name));
      }
    }
    root.check_status(schema_.validate(), "events");
    root.reject_unknown_keys();
    file_.schema = std::make_shared<const Schema>(std::move(schema_));
    return errors_.get_status();
  }

 private:
  static std::string read_required_text(TomlTableReader& table, std::string_view key) {
    std::string text;
    table.visit_text(key, text);
    if (text.empty()) {
      table.reject_value(key, "a string that is not empty");
    }
    return text;
  }

  static std::vector<std::string> read_strings(TomlTableReader& table, std::string_view key) {
    std::vector<std::string> strings;
    if (const toml::node* const node = table.find_node(key)) {
      const toml::array* const array = node->as_array();
      if (array == nullptr || !std::ranges::all_of(*array, &toml::node::is_string)) {
        table.reject_value(key, "an array of strings");
        return {};
      }
      for (const toml::node& element : *array) {
        strings.push_back(element.as_string()->get());
      }
    }
    return strings;
  }

  void read_tables(TomlTableReader& parent, std::string_view key,
                   void (GameFileReader::*read_table)(TomlTableReader&)) {
    const toml::node* const node = parent.find_node(key);
    if (node == nullptr) {
      return;
    }
    if (!node->is_array() || !std::ranges::all_of(*node->as_array(), &toml::node::is_table)) {
      parent.reject_value(key, "an array of tables");
      return;
    }
    for (const toml::node& element : *node->as_array()) {
      if (errors_.get_status().is_ok()) {
        TomlTableReader table(*element.as_table(), fmt::format("{}.", key), errors_);
        (this->*read_table)(table);
        table.reject_unknown_keys();
        table.check_status(schema_.validate());
      }
    }
  }

  template <class Value>
  std::optional<GameFile::Number> read_number_or_parameter(TomlTableReader& table,
                                                           std::string_view key, Value max) const {
    const toml::node* const node = table.find_node(key);
    if (node == nullptr) {
      return std::nullopt;
    }
    if (const std::optional<std::string> name = node->value_exact<std::string>()) {
      const auto spec = std::ranges::find(file_.parameters, *name, &ParameterSpec::name);
      if (spec == file_.parameters.end() || !std::holds_alternative<double>(spec->default_value) ||
          spec->min < 0) {
        table.reject_value(key, "a number, or the name of a number parameter with min >= 0");
      }
      return *name;
    }
    Value value = 0;
    table.visit_number(key, value, 0, max);
    return static_cast<double>(value);
  }

  void read_event(TomlTableReader& table) {
    std::string name = read_required_text(table, "name");
    read_tables(table, "fields", &GameFileReader::read_event_field);
    schema_.add_event(std::move(name), std::exchange(event_fields_, {}));
  }

  void read_event_field(TomlTableReader& table) {
    EventField& field = event_fields_.emplace_back(EventField{read_required_text(table, "name")});
    table.visit_choice("kind", field.kind, kEventFieldKindNames);
  }

  void read_parameter(TomlTableReader& table) {
    ParameterSpec spec{.name = read_required_text(table, "name")};
    if (std::ranges::count(file_.parameters, spec.name, &ParameterSpec::name) > 0) {
      table.reject_value("name", "a name that no other parameter has");
    }
    const toml::node* const value = table.find_node("default");
    if (value != nullptr && value->is_boolean()) {
      spec.default_value = value->as_boolean()->get();
    } else if (value != nullptr && value->is_string()) {
      spec.default_value = value->as_string()->get();
      spec.choices = read_strings(table, "choices");
    } else if (value != nullptr && value->is_number()) {
      spec.default_value = *to_number(*value);
      spec.is_integer = value->is_integer();
      table.visit_number("min", spec.min, -kMaxNumber, kMaxNumber);
      table.visit_number("max", spec.max, -kMaxNumber, kMaxNumber);
    } else {
      table.reject_value("default", "a boolean, a number or a string");
    }
    table.check_status(validate_parameter({&spec, 1}, spec.name, spec.default_value), "default");
    file_.parameters.push_back(std::move(spec));
  }

  void read_type(TomlTableReader& table) {
    std::string name = read_required_text(table, "name");
    TypeOptions options;
    const auto capacity = read_number_or_parameter<int>(table, "capacity", kMaxObjectCount);
    if (capacity && std::holds_alternative<double>(*capacity)) {
      options.capacity = static_cast<std::size_t>(std::get<double>(*capacity));
    }
    table.visit_flag("always_relevant", options.always_relevant);
    table.visit_flag("has_owner", options.has_owner);
    table.visit_flag("has_group", options.has_group);
    table.visit_flag("can_teleport", options.can_teleport);
    table.visit_flag("rewindable", options.rewindable);
    table.visit_flag("predicted_spawn", options.predicted_spawn);
    table.visit_flag("omitted_from_prediction", options.omitted_from_prediction);
    bool has_viewer_mask = false;
    table.visit_flag("has_viewer_mask", has_viewer_mask);
    if (has_viewer_mask && options.always_relevant) {
      table.reject_value("has_viewer_mask", "false, because the type is always_relevant");
    }
    type_ = schema_.add_type(std::move(name), options);
    table.check_status(schema_.validate(), "name");
    if (capacity && std::holds_alternative<std::string>(*capacity)) {
      file_.capacity_parameters[type_] = std::get<std::string>(*capacity);
    }
    read_tables(table, "fields", &GameFileReader::read_field);
    read_tables(table, "motions", &GameFileReader::read_motion);
    std::vector<Column> axes;
    for (const std::string& axis : read_strings(table, "position")) {
      axes.push_back(find_column(table, "position", axis));
    }
    if (!axes.empty()) {
      schema_.set_position(std::move(axes));
      table.check_status(schema_.validate(), "position");
    }
    if (has_viewer_mask) {
      add_viewer_mask(schema_, type_);
    }
  }

  void read_field(TomlTableReader& table) {
    std::string name = read_required_text(table, "name");
    FieldKind kind = FieldKind::kInt;
    FieldOptions options;
    table.visit_choice("kind", kind, kKindNames);
    table.visit_choice("visibility", options.visibility, kVisibilityNames);
    table.visit_flag("predicted", options.predicted);
    int length = 0;  // Not an array.
    if (kind != FieldKind::kBytes) {
      table.visit_number("length", length, 1, kMaxArrayLength);
    }
    double precision = 0;
    if (kind == FieldKind::kInt) {
      table.visit_number("wrap_bits", options.wrap_bits, 0, INT32_MAX);
    } else if (kind == FieldKind::kFloat) {
      table.visit_number("precision", precision, 0, kMaxNumber);
    }
    if (kind == FieldKind::kBytes) {
      int max_size = 0;
      table.visit_number("max_size", max_size, 0, INT32_MAX);
      schema_.add_bytes(type_, std::move(name), max_size, options);
    } else if (length > 0) {
      add_array(kind, std::move(name), length, static_cast<float>(precision), options);
    } else if (kind == FieldKind::kInt) {
      schema_.add_int(type_, std::move(name), options);
    } else if (kind == FieldKind::kFloat) {
      schema_.add_float(type_, std::move(name), static_cast<float>(precision), options);
    } else {
      schema_.add_reference(type_, std::move(name), options);
    }
  }

  void add_array(FieldKind kind, std::string name, std::size_t length, float precision,
                 FieldOptions options) {
    if (kind == FieldKind::kInt) {
      schema_.add_int_array(type_, std::move(name), length, options);
    } else if (kind == FieldKind::kFloat) {
      schema_.add_float_array(type_, std::move(name), length, precision, options);
    } else {
      schema_.add_reference_array(type_, std::move(name), length, options);
    }
  }

  void read_motion(TomlTableReader& table) {
    const Column position = find_column(table, "position", read_required_text(table, "position"));
    const Column velocity = find_column(table, "velocity", read_required_text(table, "velocity"));
    MotionOptions options;
    table.visit_number("numerator", options.numerator, INT32_MIN, INT32_MAX);
    table.visit_number("denominator", options.denominator, INT32_MIN, INT32_MAX);
    table.visit_number("acceleration", options.acceleration, INT32_MIN, INT32_MAX);
    schema_.add_motion(position, velocity, options);
  }

  void read_input(TomlTableReader& table) {
    InputFieldInfo input{.name = read_required_text(table, "name"), .max = 1};
    table.visit_number("min", input.min, INT32_MIN, INT32_MAX);
    table.visit_number("max", input.max, INT32_MIN, INT32_MAX);
    schema_.add_input(std::move(input.name), input.min, input.max);
  }

  Column find_column(TomlTableReader& table, std::string_view key, const std::string& name) const {
    const TypeInfo& type = schema_.get_type(type_);
    const auto field = std::ranges::find(type.fields, name, &FieldInfo::name);
    if (field == type.fields.end()) {
      table.check_status(make_error(StatusCode::kInvalidArgument,
                                    R"({}: type "{}" has no field "{}")", key, type.name, name),
                         key);
      return {type_};
    }
    return field->column;
  }

  GameFile& file_;
  ErrorSink errors_;
  Schema schema_;
  std::vector<EventField> event_fields_;  // Of the event that is being read.
  TypeId type_;                           // The one that is being read.
};

// Stands for the game outside its own process.
class AbsentGame final : public Game {
 public:
  void start(TickContext& /*context*/) override { fail_call(); }
  void handle_join(TickContext& /*context*/, const JoinInfo& /*join*/) override { fail_call(); }
  void handle_leave(TickContext& /*context*/, PlayerIndex /*player*/,
                    LeaveReason /*reason*/) override {
    fail_call();
  }
  void apply_input(TickContext& /*context*/, InputContext& /*input*/) override { fail_call(); }
  void step(TickContext& /*context*/) override { fail_call(); }
  Status load(ByteSpan /*saved*/) override { fail_call(); }

 private:
  [[noreturn]] static void fail_call() {
    throw GameError("only a real node can run the command of a game file; use `scenario run`");
  }
};

// A named type, so that find_game_file can recognize it in GameDefinition::create_match.
struct GameFileFactory {
  Result<MatchSetup> operator()(const MatchInfo& info) const {
    return file->make_setup(info, std::make_unique<AbsentGame>());
  }

  std::shared_ptr<const GameFile> file;
};

}  // namespace

MatchSetup GameFile::make_setup(const MatchInfo& info, std::unique_ptr<Game> game) const {
  MatchSetup setup{.game = std::move(game)};
  for (const auto& [type, parameter] : capacity_parameters) {
    setup.capacities[type] = static_cast<std::size_t>(info.parameters.get_int(parameter));
  }
  if (relevance_radius) {
    const auto* const parameter = std::get_if<std::string>(&*relevance_radius);
    setup.relevance = make_radius_rule(parameter != nullptr ? info.parameters.get_number(*parameter)
                                                            : std::get<double>(*relevance_radius));
  }
  setup.relevance = apply_viewer_masks(*schema, std::move(setup.relevance));
  return setup;
}

Result<GameFile> parse_game_file(std::string text, const std::filesystem::path& path) {
  const Result<toml::table> root = parse_toml(text, path.string());
  TICKWIRE_RETURN_IF_ERROR(root);
  GameFile file{.path = path, .text = std::move(text)};
  TICKWIRE_RETURN_IF_ERROR(GameFileReader(file).read_file(*root));
  return file;
}

Result<GameFile> read_game_file(const std::filesystem::path& path) {
  Result<std::string> text = read_file(path);
  if (!text.is_ok()) {
    return Status(StatusCode::kInvalidArgument, text.get_status().get_message());
  }
  return parse_game_file(*std::move(text), path);
}

GameDefinition make_game_definition(GameFile file) {
  const auto shared = std::make_shared<const GameFile>(std::move(file));
  return {shared->name, shared->build, shared->schema, shared->parameters, GameFileFactory{shared}};
}

const GameFile* find_game_file(const GameDefinition& game) {
  const auto* const factory = game.create_match.target<GameFileFactory>();
  return factory != nullptr ? factory->file.get() : nullptr;
}

}  // namespace tickwire
