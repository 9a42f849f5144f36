// Client-side prediction with reconciliation. See journal/prediction-and-interpolation.md.
#pragma once

#include <vector>

#include "client/view/smoother.h"
#include "tickwire/client.h"

namespace tickwire {

class InputPredictor {
 public:
  // `view` is the first view. `options` must outlive the predictor and have a `predict_input`.
  InputPredictor(const ClientOptions& options, const SessionInfo& session, const World& view,
                 TimePoint now);

  // Queues an input that was due at `input_time`. Returns true if it was also applied, which it is
  // unless `max_predicted_input_count` inputs are waiting.
  bool add_input(InputSequence sequence, const Input& input, const ViewTime& view_time,
                 TimePoint input_time);
  // Starts again from `view`, which includes the inputs up to `last_applied_input`. Returns true if
  // that changed a predicted field.
  bool reconcile(const World& view, InputSequence last_applied_input, TimePoint now);
  // Takes the prediction as the state of `tick`, and drops its inputs and spawned objects.
  void accept_prediction(Tick tick, InputSequence last_applied_input);
  // Tells `listener` the outcome of the spawns that the last `reconcile` resolved.
  void report_spawns(ClientListener& listener) const;

  // Prefetch what `add_input` uses, and what `reconcile` uses beyond that.
  void prefetch_for_input() const;
  void prefetch_for_reconciliation() const;

  [[nodiscard]] const World& get_world() const { return world_; }
  [[nodiscard]] const Smoother& get_smoother() const { return smoother_; }

 private:
  struct PendingInput {
    InputSequence sequence = 0;
    Input input;
    ViewTime view_time;
    int spawn_count = 0;  // The greatest over all of its applications.
  };
  struct SpawnOutcome {
    std::int32_t spawn_key = 0;
    ObjectId id;  // Null if rejected.
  };
  struct SpawnedObject {
    ObjectId id;
    std::int64_t advanced_count = 0;  // The ticks for which it has moved since the view.
  };
  // A predicted field with `wrap_bits`, of a controlled object.
  struct WrappedWord {
    std::size_t index = 0;  // In World::get_words.
    std::int32_t value_mask = 0;
  };

  void find_own_objects(const World& view);
  void copy_view(const World& view);
  void find_new_spawns();
  void retire_inputs(InputSequence last_applied_input);
  [[nodiscard]] ObjectId find_spawned_object(std::int32_t spawn_key) const;
  void apply_input(PendingInput& pending);
  void advance_spawned_objects();
  void find_wrapped_words();

  const ClientOptions& options_;
  SessionInfo session_;
  World world_;
  Smoother smoother_;
  std::vector<PendingInput> pending_inputs_;
  std::size_t applied_count_ = 0;  // Of `pending_inputs_`, in `world_`.
  InputSequence last_predicted_input_ = 0;
  // The newest input that was dropped before a view included it. Later ones cannot be applied
  // without it.
  InputSequence last_dropped_input_ = 0;
  InputSequence last_applied_input_ = 0;
  std::vector<ObjectId>
      controlled_objects_;  // The avatar and the owned objects that are no spawns.
  std::vector<SpawnedObject> spawned_objects_;  // The owned objects of `predicted_spawn` types.
  // Those of the first view. A former holder of the seat may have spawned them, with any key.
  std::vector<ObjectId> inherited_objects_;
  std::vector<WrappedWord> wrapped_words_;
  std::vector<SpawnOutcome> spawn_outcomes_;
  std::vector<std::int32_t> dropped_spawn_keys_;
};

}  // namespace tickwire
