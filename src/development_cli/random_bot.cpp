#include "development_cli/random_bot.h"

#include "tickwire/random.h"

namespace tickwire {
namespace {

constexpr double kChangeProbability = 0.05;  // Per input and field.

class RandomBot final : public Bot {
 public:
  RandomBot(std::shared_ptr<const Schema> schema, std::uint64_t seed)
      : schema_(std::move(schema)), random_(seed) {
    change_values(1);
  }

  Input choose_input(const Client& /*client*/) override {
    change_values(kChangeProbability);
    return input_;
  }
  void predict_input(InputContext& /*context*/) override {}

 private:
  void change_values(double probability) {
    const std::vector<InputFieldInfo>& fields = schema_->get_input_fields();
    for (std::size_t index = 0; index < fields.size(); ++index) {
      if (random_.draw_bool(probability)) {
        input_.values[index] = random_.draw_int(fields[index].min, fields[index].max);
      }
    }
  }

  std::shared_ptr<const Schema> schema_;
  Random random_;
  Input input_;
};

}  // namespace

BotFactory make_random_bot_factory(std::shared_ptr<const Schema> schema) {
  return [schema = std::move(schema)](const MatchParameters& /*parameters*/, std::uint64_t seed) {
    return std::make_unique<RandomBot>(schema, seed);
  };
}

}  // namespace tickwire
