#include "match/frame_inputs.h"

#include <algorithm>

#include "common/bit_stream.h"

namespace tickwire {
namespace {

constexpr std::size_t kMaxViewerCount = kMaxPlayerCount + kMaxSpectatorCount;
constexpr std::uint8_t kLastVarintVersion = 3;

// The inputs are a table with a row for each. A cell has the fixed width of its column, so that one
// load and two shifts read it. The input's fields follow these columns.
enum FixedColumn : std::uint8_t {
  kFraction,
  kPlayer,
  kSequence,
  kViewAge,
  kViewInterval,
  kFirstField
};

// The width of a cell in bits, and its position in a row. It holds a two's complement number.
struct CellFormat {
  unsigned width = 0;
  unsigned first_bit = 0;
};

// A cell's load or store covers 8 bytes from its first.
constexpr std::size_t kPaddingBytes = sizeof(std::uint64_t);

class RowFormat {
 public:
  // Requires `width <= 64`. A cell that one load would not cover starts at the next byte.
  void add_column(unsigned width) {
    bit_count_ = width > kMaxBitsPerCall ? 8 * static_cast<unsigned>(get_row_bytes()) : bit_count_;
    cells_[column_count_++] = {width, std::exchange(bit_count_, bit_count_ + width)};
  }
  [[nodiscard]] std::span<const CellFormat> get_cells() const {
    return std::span(cells_).first(column_count_);
  }
  [[nodiscard]] std::size_t get_row_bytes() const { return (bit_count_ + 7) / 8; }

 private:
  std::array<CellFormat, kFirstField + kMaxInputFieldCount> cells_;
  std::size_t column_count_ = 0;
  unsigned bit_count_ = 0;
};

// Returns the bytes of a table, followed by kPaddingBytes, until the next call on this thread.
std::byte* get_table_buffer(std::size_t byte_count) {
  thread_local Bytes buffer;
  buffer.resize(std::max(buffer.size(), byte_count + kPaddingBytes));
  return buffer.data();
}

std::uint64_t load_word(const std::byte* bytes) {
  std::uint64_t word = 0;
  std::memcpy(&word, bytes, sizeof word);
  return word;
}

// A command has no view time, and its zero must not widen the column.
std::array<std::int64_t, kFirstField> get_fixed_cells(const FrameInput& entry, Tick tick) {
  const ViewTime& time = entry.view_time;
  return {static_cast<std::int8_t>(time.fraction), entry.player,
          static_cast<std::int64_t>(entry.sequence),
          static_cast<std::int64_t>(entry.command ? 0 : tick - time.to_tick),
          static_cast<std::int64_t>(time.to_tick - time.from_tick)};
}

// The format excludes the last fields if they are zero in every row. The first column always has 8
// bits, so the number of rows is at most that of the bytes.
RowFormat choose_row_format(const Frame& frame) {
  // A zigzag code is as wide as the two's complement of its value.
  std::array<std::uint64_t, kFirstField> fixed_bits{0xff};
  std::array<std::uint32_t, kMaxInputFieldCount> field_bits{};
  for (const FrameInput& entry : frame.inputs) {
    const auto cells = get_fixed_cells(entry, frame.tick);
    for (std::size_t column = kPlayer; column < kFirstField; ++column) {
      fixed_bits[column] |= encode_zigzag(cells[column]);
    }
    for (std::size_t field = 0; field < kMaxInputFieldCount; ++field) {
      const std::int32_t value = entry.input.values[field];
      field_bits[field] |=
          static_cast<std::uint32_t>(value) << 1 ^ static_cast<std::uint32_t>(value >> 31);
    }
  }
  std::span used_bits(field_bits.data(), field_bits.size());
  while (!used_bits.empty() && used_bits.back() == 0) {
    used_bits = used_bits.first(used_bits.size() - 1);
  }
  RowFormat format;
  for (const std::uint64_t bits : fixed_bits) {
    format.add_column(static_cast<unsigned>(std::bit_width(bits)));
  }
  for (const std::uint32_t bits : used_bits) {
    format.add_column(static_cast<unsigned>(std::bit_width(bits)));
  }
  return format;
}

// Adds a column to rows that are zero in its bits. `get_value` takes a FrameInput.
template <class Getter>
void write_column(std::span<const FrameInput> inputs, const RowFormat& format, std::size_t column,
                  std::byte* table, Getter get_value) {
  const CellFormat cell = format.get_cells()[column];
  if (cell.width == 0) {
    return;
  }
  const std::uint64_t mask = ~std::uint64_t{0} >> (64 - cell.width);
  const std::size_t row_bytes = format.get_row_bytes();
  std::size_t offset = cell.first_bit / 8;
  for (const FrameInput& entry : inputs) {
    const std::uint64_t word =
        load_word(table + offset) | (static_cast<std::uint64_t>(get_value(entry)) & mask)
                                        << cell.first_bit % 8;
    std::memcpy(table + offset, &word, sizeof word);
    offset += row_bytes;
  }
}

// `set_value` takes a FrameInput and its cell.
template <class Setter>
void read_column(const std::byte* table, const RowFormat& format, std::size_t column,
                 std::span<FrameInput> inputs, Setter set_value) {
  const CellFormat cell = format.get_cells()[column];
  // Moves the cell to the top of the word. Unlike a shift, it also works for a width of 0.
  const std::uint64_t factor =
      cell.width == 0 ? 0 : std::uint64_t{1} << (64 - cell.width - cell.first_bit % 8);
  const std::size_t row_bytes = format.get_row_bytes();
  std::size_t offset = cell.first_bit / 8;
  for (FrameInput& entry : inputs) {
    set_value(entry, static_cast<std::int64_t>(load_word(table + offset) * factor) >>
                         (64 - cell.width) % 64);
    offset += row_bytes;
  }
}

void write_table(ByteWriter& writer, const Frame& frame, const RowFormat& format) {
  const std::size_t byte_count = frame.inputs.size() * format.get_row_bytes();
  std::byte* const table = get_table_buffer(byte_count);
  std::fill_n(table, byte_count, std::byte{});
  const auto write_fixed_column = [&]<FixedColumn Column>() {
    write_column(frame.inputs, format, Column, table, [tick = frame.tick](const FrameInput& entry) {
      return get_fixed_cells(entry, tick)[Column];
    });
  };
  write_fixed_column.operator()<kFraction>();
  write_fixed_column.operator()<kPlayer>();
  write_fixed_column.operator()<kSequence>();
  write_fixed_column.operator()<kViewAge>();
  write_fixed_column.operator()<kViewInterval>();
  for (std::size_t field = 0; kFirstField + field < format.get_cells().size(); ++field) {
    write_column(frame.inputs, format, kFirstField + field, table,
                 [field](const FrameInput& entry) { return entry.input.values[field]; });
  }
  writer.write_bytes({table, byte_count});
}

// Lists the commands and the entered objects by row number, and then 0.
void write_attachments(ByteWriter& writer, std::span<const FrameInput> inputs) {
  for (std::size_t index = 0; index < inputs.size(); ++index) {
    if (const FrameInput& entry = inputs[index]; entry.command || !entry.entered_indices.empty()) {
      writer.write_varint(2 * (index + 1) + (entry.command ? 1 : 0));
      entry.command ? writer.write_sized_bytes(*entry.command)
                    : write_values(writer, entry.entered_indices);
    }
  }
  writer.write_varint(0);
}

void read_command(ByteReader& reader, FrameInput& entry) {
  read_values(reader, entry.command.emplace());
  entry.input = {};
  entry.view_time = {};
  if (entry.command->size() > kMaxPlayerCommandBytes) {
    reader.fail();
  }
}

void read_attachments(ByteReader& reader, std::span<FrameInput> inputs) {
  for (std::uint64_t previous_number = 0, tag = 0; (tag = reader.read_varint()) != 0;) {
    const std::uint64_t number = tag / 2;
    if (number <= std::exchange(previous_number, number) || number > inputs.size()) {
      reader.fail();
    } else if (tag % 2 != 0) {
      read_command(reader, inputs[number - 1]);
    } else {
      read_values(reader, inputs[number - 1].entered_indices);
    }
  }
}

RowFormat read_row_format(ByteReader& reader, std::size_t field_count) {
  RowFormat format;
  for (std::size_t column = 0; column < kFirstField + field_count; ++column) {
    const unsigned width = reader.read_fixed<std::uint8_t>();
    if (column == kFraction ? width != 8 : width > (column < kFirstField ? 64U : 32U)) {
      reader.fail();
      break;
    }
    format.add_column(width);
  }
  return format;
}

void read_table(ByteReader& reader, std::size_t row_count, std::size_t field_count, Frame& frame) {
  const RowFormat format = read_row_format(reader, field_count);
  const ByteSpan bytes = reader.read_bytes(row_count * format.get_row_bytes());
  if (!reader.is_ok()) {
    return;
  }
  std::byte* const table = get_table_buffer(bytes.size());
  std::copy_n(bytes.data(), bytes.size(), table);
  frame.inputs.resize(row_count);
  const auto read_cells = [&](std::size_t column, auto set_value) {
    read_column(table, format, column, frame.inputs, set_value);
  };
  read_cells(kFraction, [](FrameInput& entry, std::int64_t value) {
    entry.view_time.fraction = static_cast<std::uint8_t>(value);
  });
  std::int64_t previous_player = 0;
  bool is_sorted = true;
  read_cells(kPlayer, [&](FrameInput& entry, std::int64_t value) {
    is_sorted &= std::exchange(previous_player, value) <= value;
    entry.player = static_cast<PlayerIndex>(value);
  });
  read_cells(kSequence, [](FrameInput& entry, std::int64_t value) {
    entry.sequence = static_cast<InputSequence>(value);
  });
  read_cells(kViewAge, [tick = frame.tick](FrameInput& entry, std::int64_t value) {
    entry.view_time.to_tick = tick - static_cast<Tick>(value);
  });
  read_cells(kViewInterval, [](FrameInput& entry, std::int64_t value) {
    entry.view_time.from_tick = entry.view_time.to_tick - static_cast<Tick>(value);
  });
  for (std::size_t field = 0; field < field_count; ++field) {
    read_cells(kFirstField + field, [field](FrameInput& entry, std::int64_t value) {
      entry.input.values[field] = static_cast<std::int32_t>(value);
    });
  }
  if (!is_sorted || std::cmp_greater_equal(previous_player, kMaxViewerCount)) {
    reader.fail();
  }
  read_attachments(reader, frame.inputs);
}

// Up to version 3, each input is a sequence of varints.
void read_varint_rows(ByteReader& reader, std::uint8_t version, std::size_t row_count,
                      std::size_t field_count, Frame& frame) {
  std::uint64_t player = 0;
  std::uint64_t code_bits = 0;
  for (; row_count > 0 && reader.is_ok(); --row_count) {
    FrameInput& entry = frame.inputs.emplace_back();
    const std::uint64_t tag = reader.read_varint();
    player += tag / 2;
    entry.player = static_cast<PlayerIndex>(player);
    entry.sequence = reader.read_varint();
    if (tag % 2 != 0) {
      read_command(reader, entry);
    } else {
      entry.view_time.to_tick = frame.tick - reader.read_varint();
      // In version 3, the lowest bit says that the entered objects follow.
      const std::uint64_t interval = reader.read_varint() * (version == 3 ? 1 : 2);
      entry.view_time.from_tick = entry.view_time.to_tick - interval / 2;
      if (interval % 2 != 0) {
        read_values(reader, entry.entered_indices);
      }
      entry.view_time.fraction = reader.read_fixed<std::uint8_t>();
      for (std::size_t field = 0; field < field_count; ++field) {
        const std::uint64_t code = reader.read_varint();
        code_bits |= code;
        entry.input.values[field] = static_cast<std::int32_t>(decode_zigzag(code));
      }
    }
    if (player >= kMaxViewerCount || code_bits > UINT32_MAX) {
      reader.fail();
    }
  }
}

}  // namespace

void write_frame_inputs(ByteWriter& writer, const Frame& frame) {
  if (frame.inputs.empty()) {
    write_values(writer, 0U, 0U);
    return;
  }
  const RowFormat format = choose_row_format(frame);
  write_values(writer, frame.inputs.size(), format.get_cells().size() - kFirstField);
  for (const CellFormat& cell : format.get_cells()) {
    writer.write_varint(cell.width);
  }
  write_table(writer, frame, format);
  write_attachments(writer, frame.inputs);
}

void read_frame_inputs(ByteReader& reader, std::uint8_t version, Frame& frame) {
  const std::size_t row_count = read_element_count(reader);
  const std::uint64_t field_count = reader.read_varint();
  if (field_count > kMaxInputFieldCount) {
    reader.fail();
  } else if (version <= kLastVarintVersion) {
    read_varint_rows(reader, version, row_count, field_count, frame);
  } else if (row_count > 0) {
    read_table(reader, row_count, field_count, frame);
  }
}

}  // namespace tickwire
