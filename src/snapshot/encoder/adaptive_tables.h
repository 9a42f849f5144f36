// The code tables of one match on its primary, and when each is fitted.
#pragma once

#include "snapshot/encoder/record_packer.h"
#include "snapshot/encoder/table_fitter.h"
#include "snapshot/format/codebook.h"

namespace tickwire {

// Each table is fitted when it is first used, and then at growing intervals for as long as fitting
// gains little.
class AdaptiveTables {
 public:
  AdaptiveTables(const CodecPlan& plan, Tick first_tick);

  // Does nothing if `tick` is the current one.
  void start_tick(Tick tick);

  [[nodiscard]] const CodebookSender& get_codebook() const { return codebook_; }
  [[nodiscard]] const RecordTable& get_table(std::size_t index) const {
    return codebook_.get_table(index);
  }
  // Prefetches the tables that were used in the previous tick.
  void prefetch_tables();

  // True if the table should be fitted to its `record_count` records now.
  [[nodiscard]] bool is_fit_due(std::size_t index, std::size_t record_count);
  void finish_fit(std::size_t index, std::size_t record_count, const RecordTable& fitted,
                  FitResult result);
  // Gives a code to the value `value_index`, which the table held constant.
  void release_constant(std::size_t index, std::size_t value_index);

 private:
  struct FitSchedule {
    Tick next_tick = 0;
    std::uint32_t interval = 0;
    std::uint32_t record_count = 0;  // At the last fit.
  };

  CodebookSender codebook_;
  std::vector<FitSchedule> schedules_;  // By table.
  std::vector<std::uint64_t> used_;     // A mask of the tables that this tick has used.
  RecordTable changed_table_;
  std::optional<Tick> tick_;
  int remaining_fit_count_ = 0;  // In this tick.
};

}  // namespace tickwire
