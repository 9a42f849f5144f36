// Decides which columns are direct. A column that changes rarely costs in proportion to the ticks
// that a snapshot covers, so it is chained. One that keeps changing is cheaper as a single delta.
#pragma once

#include "snapshot/encoder/row_builder.h"

namespace tickwire {

class ColumnClassifier {
 public:
  // `history` must outlive the classifier.
  explicit ColumnClassifier(const TickHistory& history);

  // Skips the next two seconds or so.
  void postpone_sampling();
  // Samples the newest ticks if that is due, and returns true if `select_direct_columns` should
  // then be called. Overwrites the arguments.
  bool sample_changes(const RecordFormats& formats, ChangeWindow& window, RowBuilder& builder);
  [[nodiscard]] ColumnSet select_direct_columns(const TypePlan& type, ColumnSet current) const;

 private:
  // Running means of the estimated bits, over one tick and over kDirectAge ticks.
  struct Cost {
    float chained = 0;
    float direct = 0;
  };

  void add_update_costs(const TypePlan& type, const RecordFormat& format,
                        const ChangeWindow& window, RowBuilder& builder, float weight);
  void add_anchor_costs(const ChangeWindow& window, float weight);
  // The spatial columns of a type share one entry.
  [[nodiscard]] static std::size_t locate_cost(const TypePlan& type, const ColumnPlan& column);

  const TickHistory& history_;
  std::vector<Cost> costs_;  // By ColumnPlan::number.
  Tick next_tick_ = 0;
  int sample_count_ = 0;
};

}  // namespace tickwire
