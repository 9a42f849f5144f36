// The recent states of rewindable objects, for hit tests against what a player saw.
#pragma once

#include <optional>
#include <vector>

#include "common/byte_stream.h"
#include "common/time.h"
#include "tickwire/input.h"

namespace tickwire {

inline constexpr Duration kRewindDuration = 300ms;

// A copy shares the records until one side overwrites them, and another thread may read it.
class RewindHistory {
 public:
  RewindHistory(std::shared_ptr<const WorldLayout> layout, int tick_rate);

  // Call after every tick, from tick 0 on.
  void record(const World& world);

  // Returns the nearest time whose ticks are in order and in the history.
  [[nodiscard]] ViewTime clamp_time(ViewTime time) const;
  // As TickContext::rewind. An object that spawned or teleported between the two ticks has its
  // value at the later one.
  [[nodiscard]] std::optional<std::int32_t> rewind(ViewTime time, ObjectId id,
                                                   IntField field) const;
  [[nodiscard]] std::optional<float> rewind(ViewTime time, ObjectId id, FloatField field) const;

  void save(ByteWriter& writer) const;
  [[nodiscard]] std::size_t get_saved_size() const {
    return tick_capacity_ * record_size_ * sizeof(std::int32_t);
  }
  void load(ByteReader& reader, Tick newest_tick);

 private:
  using Record = std::vector<std::int32_t>;

  struct Samples {
    std::int32_t from = 0;
    std::int32_t to = 0;
    std::uint8_t fraction = 0;
  };

  [[nodiscard]] std::optional<Samples> find_samples(ViewTime time, ObjectId id,
                                                    Column column) const;
  // Returns an unshared record, whose content is unspecified.
  Record& get_writable_record(std::size_t index);

  std::shared_ptr<const WorldLayout> layout_;
  std::size_t tick_capacity_;
  // A tick's record holds, per rewindable type, its columns and then one column with the
  // generation of each live object.
  std::vector<std::size_t> type_offsets_;
  std::size_t record_size_ = 0;
  std::vector<std::shared_ptr<Record>> records_;  // A ring, by tick.
  Tick newest_tick_ = 0;
};

}  // namespace tickwire
