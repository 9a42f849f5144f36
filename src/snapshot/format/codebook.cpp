#include "snapshot/format/codebook.h"

#include <algorithm>
#include <cmath>

#include "snapshot/format/payload_format.h"

namespace tickwire {
namespace {

constexpr unsigned kTimingBits = 2;
constexpr unsigned kUsageBits = 2;
constexpr unsigned kShapeBits = 6;
constexpr unsigned kScaleOrder = 1;
constexpr unsigned kShiftBits = 5;
constexpr unsigned kSlopeOrder = 4;
constexpr int kSlopeMantissaBits = 8;
constexpr std::size_t kMaxCodeBytes = 20;
constexpr std::size_t kMaxCodePieceCount = kMaxCodeBytes * 8 / kMaxBitsPerCall + 1;

// Biases are mostly round numbers, so their trailing zeros are counted.
void write_predictor(BitWriter& writer, const Predictor& predictor) {
  writer.write_bool(predictor.bias != 0);
  if (predictor.bias != 0) {
    const int zero_count = std::countr_zero(static_cast<Word>(predictor.bias));
    writer.write_golomb(static_cast<std::uint64_t>(zero_count), kScaleOrder);
    writer.write_signed_golomb(predictor.bias >> zero_count >> 1, kScaleOrder);
  }
  writer.write_bool(predictor.slope != 0);
  if (predictor.slope != 0) {
    writer.write_bits(predictor.slope_shift, kShiftBits);
    writer.write_signed_golomb(predictor.slope, kSlopeOrder);
  }
}

template <class Value>
Value require_at_most(BitReader& reader, std::uint64_t value, Value limit) {
  if (value > static_cast<std::uint64_t>(limit)) {
    reader.fail();
    return {};
  }
  return static_cast<Value>(value);
}

Predictor read_predictor(BitReader& reader) {
  Predictor predictor;
  if (reader.read_bool()) {
    const auto zero_count = require_at_most(reader, reader.read_golomb(kScaleOrder), 31U);
    const auto odd_part = static_cast<Word>(reader.read_signed_golomb(kScaleOrder)) * 2 + 1;
    predictor.bias = static_cast<std::int32_t>(odd_part << zero_count);
  }
  if (reader.read_bool()) {
    predictor.slope_shift =
        require_at_most<std::uint8_t>(reader, reader.read_bits(kShiftBits), kMaxSlopeShift);
    predictor.slope = static_cast<std::int16_t>(reader.read_signed_golomb(kSlopeOrder));
  }
  return predictor;
}

void write_code(BitWriter& writer, const ValueCode& code) {
  write_predictor(writer, code.predictor);
  writer.write_bits(static_cast<std::uint64_t>(code.usage), kUsageBits);
  if (code.usage != Usage::kConstant) {
    writer.write_bits(code.shape, kShapeBits);
    writer.write_golomb(code.scale, kScaleOrder);
  }
}

// Collects a few bits as one piece.
struct PieceWriter {
  void write_bits(std::uint64_t value, unsigned bit_count) {
    bits |= value << length;
    length += bit_count;
  }

  std::uint64_t bits = 0;
  unsigned length = 0;
};

void read_table(BitReader& reader, RecordTable& table) {
  table.timing =
      require_at_most(reader, reader.read_bits(kTimingBits), ChangeTiming::kBeforeMovement);
  for (ValueCode& code : table.codes) {
    if (!reader.read_bool()) {
      continue;
    }
    code = {read_predictor(reader)};
    code.usage = require_at_most(reader, reader.read_bits(kUsageBits), Usage::kFrequent);
    if (code.usage != Usage::kConstant) {
      code.shape =
          require_at_most<std::uint8_t>(reader, reader.read_bits(kShapeBits), kShapeCount - 1);
      code.scale =
          require_at_most<std::uint8_t>(reader, reader.read_golomb(kScaleOrder), kMaxScale);
    }
  }
}

RecordTable make_default_table(const TypePlan& type, std::size_t table_index) {
  RecordTable table{.codes =
                        std::vector<ValueCode>(kFirstColumnValue + type.public_columns.size())};
  const bool is_update = table_index >= kFirstUpdateTable;
  table.codes[kGenerationValue].usage = is_update ? Usage::kConstant : Usage::kRare;
  table.codes[kContextValue].usage = table_index == kSpawnTable ? Usage::kRare : Usage::kConstant;
  for (std::size_t index = 0; index < type.public_columns.size(); ++index) {
    const ColumnPlan& column = type.columns[type.public_columns[index]];
    if (is_update && column.role == ColumnRole::kPosition) {
      table.codes[kFirstColumnValue + index].predictor =
          quantize_slope(column.motion.get_scale() / 2);
    }
  }
  return table;
}

}  // namespace

Predictor quantize_slope(double slope) {
  int exponent = 0;
  std::frexp(slope, &exponent);
  int shift = std::clamp<int>(kSlopeMantissaBits - exponent, 0, kMaxSlopeShift);
  long mantissa = std::lround(std::clamp<double>(std::ldexp(slope, shift), INT16_MIN, INT16_MAX));
  for (; shift > 0 && mantissa % 2 == 0; --shift) {
    mantissa /= 2;
  }
  return {.slope = static_cast<std::int16_t>(mantissa),
          .slope_shift = static_cast<std::uint8_t>(shift)};
}

Codebook make_default_codebook(const CodecPlan& plan) {
  Codebook codebook;
  for (const TypePlan& type : plan.types) {
    for (std::size_t table = 0; table < kTablesPerType; ++table) {
      codebook.push_back(make_default_table(type, table));
    }
  }
  return codebook;
}

CodebookReader::CodebookReader(const Codebook& defaults)
    : defaults_(defaults), saved_tables_(defaults), is_saved_(defaults.size()) {}

void CodebookReader::read_changes(BitReader& reader, Codebook& codebook) {
  is_saved_.assign(is_saved_.size(), false);
  if (!reader.read_bool()) {
    return;
  }
  const bool is_reset = reader.read_bool();
  for (std::size_t index = 0; is_reset && index < codebook.size(); ++index) {
    save_table(codebook, index) = defaults_[index];
  }
  while (const std::optional index = read_listed_index(reader, codebook.size())) {
    read_table(reader, save_table(codebook, *index));
  }
}

void CodebookReader::undo_changes(Codebook& codebook) const {
  for (std::size_t index = 0; index < codebook.size(); ++index) {
    if (is_saved_[index]) {
      codebook[index] = saved_tables_[index];
    }
  }
}

RecordTable& CodebookReader::save_table(Codebook& codebook, std::size_t index) {
  if (!is_saved_[index]) {
    is_saved_[index] = true;
    saved_tables_[index] = codebook[index];
  }
  return codebook[index];
}

CodebookSender::CodebookSender(const CodecPlan& plan, Tick first_tick)
    : tables_(make_default_codebook(plan)), first_tick_(first_tick) {
  for (const RecordTable& table : tables_) {
    max_piece_count_ += 1 + table.codes.size() * kMaxCodePieceCount;
  }
}

void CodebookSender::set_table(std::size_t index, const RecordTable& table, Tick tick) {
  if (const auto old = std::ranges::find(changes_, index, &TableChange::table_index);
      old != changes_.end()) {
    std::rotate(old, old + 1, changes_.end());
  } else {
    changes_.push_back(
        {.table_index = index, .codes = std::vector<CodeChange>(table.codes.size())});
    for (CodeChange& code : changes_.back().codes) {
      code.pieces.reserve(kMaxCodePieceCount);
    }
  }
  TableChange& change = changes_.back();
  change.tick = tick;
  PieceWriter header;
  write_listed_index(header, index, tables_.size());
  header.write_bits(static_cast<std::uint64_t>(table.timing), kTimingBits);
  change.header = make_piece(header.bits, header.length);
  for (std::size_t value = 0; value < table.codes.size(); ++value) {
    if (table.codes[value] != tables_[index].codes[value]) {
      change.codes[value].tick = tick;
      encode_code(table.codes[value], change.codes[value].pieces);
    }
  }
  tables_[index] = table;
}

void CodebookSender::encode_code(const ValueCode& code, std::vector<Piece>& pieces) {
  encoded_code_.clear();
  BitWriter writer(encoded_code_);
  writer.write_bool(true);
  write_code(writer, code);
  const std::size_t bit_count = writer.get_bit_count();
  writer.finish();
  pieces.clear();
  for (BitReader reader(encoded_code_); reader.get_bit_count() < bit_count;) {
    const auto length = static_cast<unsigned>(
        std::min<std::size_t>(bit_count - reader.get_bit_count(), kMaxBitsPerCall));
    pieces.push_back(make_piece(reader.read_bits(length), length));
  }
}

// A table can change between the payloads of one tick, so the baseline's own tick counts too.
Piece* CodebookSender::append_changes(Tick first_unknown_tick, Piece* output) const {
  if ((changes_.empty() ? first_tick_ : changes_.back().tick) >= first_unknown_tick) {
    *output++ = make_piece(first_tick_ >= first_unknown_tick ? 3 : 1, 2);
  }
  for (auto change = changes_.rbegin();
       change != changes_.rend() && change->tick >= first_unknown_tick; ++change) {
    *output++ = change->header;
    for (const CodeChange& code : change->codes) {
      if (code.tick >= first_unknown_tick) {
        output = std::ranges::copy(code.pieces, output).out;
      } else {
        *output++ = make_piece(0, 1);
      }
    }
  }
  *output = make_piece(0, 1);  // No changes, or the end of their list.
  return output + 1;
}

}  // namespace tickwire
