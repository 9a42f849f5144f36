// The record tables of a match, and their transmission.
//
// The encoder adapts the tables to the game. A payload carries every code that changed at or after
// its baseline, so a client that decodes it holds the encoder's tables, whatever it has lost.
#pragma once

#include "snapshot/format/piece.h"
#include "snapshot/format/record_model.h"

namespace tickwire {

using Codebook = std::vector<RecordTable>;

inline std::size_t locate_table(const TypePlan& type, std::size_t table) {
  return type.id.index * kTablesPerType + table;
}

// Returns the predictor, without bias, that is closest to `slope`.
[[nodiscard]] Predictor quantize_slope(double slope);

// The tables that both sides start from.
[[nodiscard]] Codebook make_default_codebook(const CodecPlan& plan);

// Reads what CodebookSender::append_changes has encoded.
class CodebookReader {
 public:
  // `defaults` must outlive the reader.
  explicit CodebookReader(const Codebook& defaults);

  // Fails `reader` if the input is malformed.
  void read_changes(BitReader& reader, Codebook& codebook);
  // Restores `codebook` to what it was before the last `read_changes`.
  void undo_changes(Codebook& codebook) const;

 private:
  RecordTable& save_table(Codebook& codebook, std::size_t index);

  const Codebook& defaults_;
  Codebook saved_tables_;
  std::vector<bool> is_saved_;
};

class CodebookSender {
 public:
  // Clients whose baseline is not after `first_tick` are told to discard their tables.
  CodebookSender(const CodecPlan& plan, Tick first_tick);

  [[nodiscard]] const RecordTable& get_table(std::size_t index) const { return tables_[index]; }
  void set_table(std::size_t index, const RecordTable& table, Tick tick);

  // `first_unknown_tick` is the baseline, or 0 without one.
  Piece* append_changes(Tick first_unknown_tick, Piece* output) const;
  [[nodiscard]] std::size_t get_max_piece_count() const { return max_piece_count_; }

 private:
  struct CodeChange {
    std::optional<Tick> tick;  // Nullopt while the code is the default.
    std::vector<Piece> pieces;
  };
  struct TableChange {
    std::size_t table_index = 0;
    Tick tick = 0;
    Piece header{};
    std::vector<CodeChange> codes;  // The last change of each.
  };

  void encode_code(const ValueCode& code, std::vector<Piece>& pieces);

  Codebook tables_;
  std::vector<TableChange> changes_;  // One for each table that has changed, the newest last.
  Bytes encoded_code_;
  Tick first_tick_;
  std::size_t max_piece_count_ = 2;
};

}  // namespace tickwire
