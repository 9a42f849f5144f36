// Compiled per instruction set for the sake of the bit manipulation instructions.
#include "snapshot/decoder/record_reader.h"

#include <cstring>

#include "common/prefetch.h"
#include "snapshot/decoder/symbol_table.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "snapshot/decoder/record_reader.cpp"
#include <hwy/foreach_target.h>

#include "world/simd-inl.h"

HWY_BEFORE_NAMESPACE();
namespace tickwire::HWY_NAMESPACE {
namespace {

// How to read one value that is not constant.
struct Step {
  const SymbolTable* table;
  std::int32_t* symbols;
};

// Returns the symbol at the start of `bits`, and sets its `length`. `prefix_bits` starts with the
// same bits.
HWY_INLINE Word match_symbol(std::uint64_t prefix_bits, std::uint64_t bits,
                             const SymbolTable& table, std::uint64_t& length) {
  const std::size_t prefix = prefix_bits % SymbolTable::kSize;
  const unsigned prefix_length = table.prefix_lengths[prefix];
  length = table.lengths[prefix];
  if (HWY_UNLIKELY(length == 0)) {
    const std::uint64_t suffix = bits >> prefix_length;
    const auto width = static_cast<unsigned>(suffix & make_low_mask(kNibbleCountBits)) * 4 + 4;
    length = prefix_length + kNibbleCountBits + width;
    return static_cast<Word>(suffix >> kNibbleCountBits & make_low_mask(width));
  }
  return table.bases[prefix] +
         static_cast<Word>((bits & ((std::uint64_t{1} << length) - 1)) >> prefix_length);
}

// A BitReader for input that is known to continue for eight bytes after every bit that is read.
class UncheckedReader {
 public:
  explicit UncheckedReader(const BitReader& reader)
      : bytes_(reader.get_input().data()), bit_index_(reader.get_bit_count()) {}

  [[nodiscard]] HWY_INLINE std::uint64_t peek_bits() const {
    std::uint64_t bits = 0;
    std::memcpy(&bits, bytes_ + bit_index_ / 8, sizeof bits);
    return bits >> (bit_index_ % 8);
  }
  HWY_INLINE void skip_bits(std::size_t bit_count) { bit_index_ += bit_count; }
  [[nodiscard]] std::size_t get_bit_count() const { return bit_index_; }

 private:
  const std::byte* bytes_;
  std::size_t bit_index_;
};

// A symbol leaves enough bits for the next prefix, whose look-up then need not wait for a load.
// They are passed on in `prefix_bits`. Calls `count_bits(step, length)` for each symbol.
template <class Reader, class Counter>
HWY_INLINE void read_record(Reader& reader, std::uint64_t& prefix_bits,
                            std::span<const Step> frequent, std::span<const Step> all,
                            std::size_t record, Counter count_bits) {
  std::span steps = frequent;
  if (frequent.size() != all.size()) {
    steps = prefix_bits % 2 != 0 ? all : frequent;
    prefix_bits /= 2;
    reader.skip_bits(1);
    if (HWY_UNLIKELY(steps.empty())) {
      prefix_bits = reader.peek_bits();
    }
  }
  for (const Step& step : steps) {
    const std::uint64_t bits = reader.peek_bits();
    std::uint64_t length = 0;
    step.symbols[record] =
        static_cast<std::int32_t>(match_symbol(prefix_bits, bits, *step.table, length));
    prefix_bits = bits >> length;
    reader.skip_bits(length);
    count_bits(step, length);
  }
}

// Reads records while the longest possible one would end well before the input does. Returns their
// number.
HWY_NOINLINE std::size_t read_unchecked(BitReader& input, std::span<const Step> frequent,
                                        std::span<const Step> all, std::size_t record_count,
                                        PrefetchQueue& prefetches) {
  const std::size_t input_bits = input.get_input().size() * 8;
  const std::size_t bit_limit =
      input_bits - std::min(input_bits, all.size() * kMaxSymbolBits + 1 + 64);
  UncheckedReader reader(input);
  std::uint64_t prefix_bits = input.peek_bits();
  std::size_t record = 0;
  for (; record < record_count && reader.get_bit_count() < bit_limit; ++record) {
    prefetches.issue_step();
    read_record(reader, prefix_bits, frequent, all, record, [](const Step&, std::uint64_t) {});
  }
  input.skip_bits(reader.get_bit_count() - input.get_bit_count());
  return record;
}

}  // namespace

void read_symbols(BitReader& reader, const RecordTable& table, std::size_t record_count,
                  std::span<ValueRun> symbols, PrefetchQueue& prefetches,
                  std::uint64_t* bit_counts) {
  const SymbolTables& tables = get_symbol_tables();
  std::array<Step, kMaxValueCount> frequent_steps;
  std::array<Step, kMaxValueCount> all_steps;
  std::size_t frequent_count = 0;
  std::size_t all_count = 0;
  ValueRun* run = symbols.data();
  for (const ValueCode& code : table.codes) {
    const SymbolTable* const symbol_table = &tables[code.scale][code.shape];
    hwy::Prefetch(&symbol_table->lengths[0]);
    hwy::Prefetch(&symbol_table->lengths[kCacheLineBytes]);
    frequent_steps[frequent_count] = {symbol_table, run->data()};
    all_steps[all_count] = {symbol_table, run->data()};
    frequent_count += code.usage == Usage::kFrequent ? 1 : 0;
    all_count += code.usage != Usage::kConstant ? 1 : 0;
    for (std::size_t row = 0; row < kBatchRecordCount && code.usage != Usage::kFrequent;
         row += hn::Lanes(UnsignedTag())) {
      store_words(broadcast(0), run->data() + row);
    }
    ++run;
  }
  const std::span frequent = std::span(frequent_steps).first(frequent_count);
  const std::span all = std::span(all_steps).first(all_count);

  std::size_t record =
      bit_counts == nullptr ? read_unchecked(reader, frequent, all, record_count, prefetches) : 0;
  std::uint64_t prefix_bits = reader.peek_bits();
  for (; record < record_count; ++record) {
    read_record(reader, prefix_bits, frequent, all, record,
                [&](const Step& step, std::uint64_t length) {
                  if (bit_counts != nullptr) {
                    bit_counts[std::ranges::find(symbols, step.symbols,
                                                 [](ValueRun& other) { return other.data(); }) -
                               symbols.begin()] += length;
                  }
                });
  }
}

}  // namespace tickwire::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace tickwire {

HWY_EXPORT(read_symbols);

void read_records(BitReader& reader, const RecordTable& table, std::size_t record_count,
                  std::span<ValueRun> symbols, PrefetchQueue& prefetches,
                  std::uint64_t* bit_counts) {
  HWY_DYNAMIC_DISPATCH(read_symbols)(reader, table, record_count, symbols, prefetches, bit_counts);
}

}  // namespace tickwire
#endif
