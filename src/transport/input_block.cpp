#include "transport/input_block.h"

#include <algorithm>

#include "common/bit_stream.h"
#include "transport/admission.h"

namespace tickwire {
namespace {

constexpr unsigned kCounterOrder = 12;
constexpr unsigned kCountOrder = 3;
constexpr unsigned kCommandSizeOrder = 5;
constexpr unsigned kFractionBits = 8;
constexpr unsigned kIndexGapOrder = 5;
// This gap between the ticks of a view time would mean `from_tick == to_tick + 1`, which no client
// draws. It announces the entered objects, so an input without any is coded as in version 4.
constexpr std::int64_t kEnteredListEscape = -2;
// A flag and the longest exponential-Golomb code.
constexpr std::size_t kMaxCodeBytes = 2 * kMaxBitsPerCall / 8;

// Codes one field as a difference modulo its range, so that an angle that wraps stays cheap. The
// Golomb order follows the size of the field's previous difference.
class FieldCoder {
 public:
  FieldCoder() = default;
  explicit FieldCoder(const InputFieldInfo& field)
      : min_(field.min),
        range_(std::int64_t{field.max} - field.min + 1),
        offset_(std::clamp(0, field.min, field.max) - min_),
        order_(static_cast<unsigned>(std::bit_width(static_cast<std::uint64_t>(range_ - 1) / 2))),
        has_changed_(false) {}

  void write(BitCursor& writer, std::int32_t value) {
    std::int64_t difference = value - min_ - offset_;
    if (2 * difference >= range_) {
      difference -= range_;
    } else if (2 * difference < -range_) {
      difference += range_;
    }
    writer.write_bool(difference != 0);
    if (difference != 0) {
      const std::uint64_t code = encode_zigzag(difference) - 1;
      writer.write_golomb(code, order_);
      adapt_order(code);
    }
    offset_ = value - min_;
  }

  // The result is always within the field's range.
  std::int32_t read(BitReader& reader) {
    if (reader.read_bool()) {
      const std::uint64_t code = reader.read_golomb(order_);
      if (code >= static_cast<std::uint64_t>(range_)) {
        reader.fail();
        return 0;
      }
      offset_ += decode_zigzag(code + 1);
      // Wraps without branches, which the signs of the differences would make unpredictable.
      offset_ += range_ * int{offset_ < 0};
      offset_ -= range_ * int{offset_ >= range_};
      adapt_order(code);
    }
    return static_cast<std::int32_t>(min_ + offset_);
  }

 private:
  void adapt_order(std::uint64_t code) {
    // The first change is from the default value, and says nothing about the size of a step.
    order_ = has_changed_ ? static_cast<unsigned>(std::bit_width(code)) : order_ * 2 / 3;
    has_changed_ = true;
  }

  // Without initializers, so that an EntryCoder does not write the coders that it does not use.
  std::int64_t min_;
  std::int64_t range_;
  std::int64_t offset_;
  unsigned order_;
  bool has_changed_;
};

// Holds the previous input of a block.
class EntryCoder {
 public:
  explicit EntryCoder(std::span<const InputFieldInfo> fields) : field_count_(fields.size()) {
    std::ranges::transform(fields, fields_.begin(),
                           [](const InputFieldInfo& field) { return FieldCoder(field); });
  }

  void write(BitCursor& writer, const InputEntry& entry) {
    writer.write_bool(entry.command.has_value());
    if (entry.command) {
      writer.write_golomb(entry.command->size(), kCommandSizeOrder);
      for (const std::byte byte : *entry.command) {
        writer.write_bits(std::to_integer<std::uint64_t>(byte), 8);
      }
      return;
    }
    for (std::size_t index = 0; index < field_count_; ++index) {
      fields_[index].write(writer, entry.input.values[index]);
    }
    const auto to_tick = static_cast<std::int64_t>(entry.view_time.to_tick);
    writer.write_golomb(encode_zigzag(to_tick - expected_tick_), get_tick_order());
    const std::int64_t tick_gap =
        to_tick - 1 - static_cast<std::int64_t>(entry.view_time.from_tick);
    if (!entry.entered_indices.empty() || tick_gap == kEnteredListEscape) {
      writer.write_golomb(encode_zigzag(kEnteredListEscape));
      write_entered_indices(writer, entry.entered_indices);
    }
    writer.write_golomb(encode_zigzag(tick_gap));
    writer.write_bits(entry.view_time.fraction, kFractionBits);
    expected_tick_ = to_tick - 1;
  }

  void read(BitReader& reader, InputEntry& entry) {
    if (reader.read_bool()) {
      read_command(reader, entry.command.emplace());
      return;
    }
    for (std::size_t index = 0; index < field_count_; ++index) {
      entry.input.values[index] = fields_[index].read(reader);
    }
    const std::int64_t to_tick = expected_tick_ + reader.read_signed_golomb(get_tick_order());
    std::int64_t tick_gap = reader.read_signed_golomb();
    if (tick_gap == kEnteredListEscape) {
      read_entered_indices(reader, entry.entered_indices);
      tick_gap = reader.read_signed_golomb();
    }
    const std::int64_t from_tick = to_tick - 1 - tick_gap;
    entry.view_time = {static_cast<Tick>(from_tick), static_cast<Tick>(to_tick),
                       static_cast<std::uint8_t>(reader.read_bits(kFractionBits))};
    if (std::max(entry.view_time.from_tick, entry.view_time.to_tick) >= kMaxWireCounter) {
      reader.fail();
    }
    expected_tick_ = to_tick - 1;
  }

 private:
  static void write_entered_indices(BitCursor& writer, std::span<const std::uint16_t> indices) {
    writer.write_golomb(indices.size());
    for (std::uint64_t next_index = 0; const std::uint64_t index : indices) {
      writer.write_golomb(index - next_index, kIndexGapOrder);
      next_index = index + 1;
    }
  }

  static void read_entered_indices(BitReader& reader, std::vector<std::uint16_t>& indices) {
    const std::uint64_t count = reader.read_golomb();
    for (std::uint64_t index = 0; indices.size() < count; ++index) {
      index += reader.read_golomb(kIndexGapOrder);
      if (count > kMaxEnteredObjectCount || index > UINT16_MAX) {
        reader.fail();
        return;
      }
      indices.push_back(static_cast<std::uint16_t>(index));
    }
  }

  static void read_command(BitReader& reader, Bytes& command) {
    const std::uint64_t size = reader.read_golomb(kCommandSizeOrder);
    if (size > kMaxPlayerCommandBytes) {
      reader.fail();
      return;
    }
    command.resize(size);
    std::ranges::generate(command, [&] { return static_cast<std::byte>(reader.read_bits(8)); });
  }

  [[nodiscard]] unsigned get_tick_order() const { return expected_tick_ == 0 ? kCounterOrder : 0; }

  std::array<FieldCoder, kMaxInputFieldCount> fields_;
  std::size_t field_count_;
  std::int64_t expected_tick_ = 0;
};

}  // namespace

void write_input_block(std::span<const InputFieldInfo> fields, InputSequence first_sequence,
                       std::span<const InputEntry> entries, Bytes& output) {
  // The first counter, the count, and the eight bytes that a cursor writes ahead.
  std::size_t max_size = 3 * kMaxCodeBytes;
  for (const InputEntry& entry : entries) {
    max_size += entry.command ? kMaxCodeBytes + entry.command->size()
                              : (fields.size() + 5 + entry.entered_indices.size()) * kMaxCodeBytes;
  }
  const std::size_t first_byte = output.size();
  output.resize(first_byte + max_size);
  BitCursor writer(&output[first_byte]);
  writer.write_golomb(first_sequence, kCounterOrder);
  writer.write_golomb(entries.size() - 1, kCountOrder);
  EntryCoder coder(fields);
  std::for_each(entries.rbegin(), entries.rend(),
                [&](const InputEntry& entry) { coder.write(writer, entry); });
  output.resize(first_byte + (writer.count_bits_from(&output[first_byte]) + 7) / 8);
}

InputSequence peek_first_sequence(ByteSpan block) {
  return BitReader(block).read_golomb(kCounterOrder);
}

bool read_input_block(std::span<const InputFieldInfo> fields, InputSequence next_sequence,
                      ByteSpan block, std::vector<InputEntry>& entries) {
  entries.clear();
  BitReader reader(block);
  const InputSequence first_sequence = reader.read_golomb(kCounterOrder);
  const std::uint64_t count = reader.read_golomb(kCountOrder) + 1;
  if (!reader.is_ok() || count > kMaxPendingInputCount) {
    return false;
  }
  if (first_sequence > next_sequence || first_sequence + count <= next_sequence) {
    return true;
  }
  // GCC would value-initialize each entry with `rep stos`, which is slower than a copy.
  static const InputEntry empty_entry{};
  for (InputSequence sequence = next_sequence; sequence < first_sequence + count; ++sequence) {
    entries.push_back(empty_entry);
  }
  EntryCoder coder(fields);
  for (auto entry = entries.rbegin(); entry != entries.rend() && reader.is_ok(); ++entry) {
    coder.read(reader, *entry);
  }
  return reader.is_ok();
}

}  // namespace tickwire
