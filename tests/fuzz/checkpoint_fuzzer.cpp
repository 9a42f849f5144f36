// Mutates the sections of a valid checkpoint below its checksums, and loads the result.
#include "match/checkpoint.h"
#include "match/compression.h"
#include "match/envelope.h"
#include "support/fuzz_bytes.h"
#include "support/scripted_match.h"

namespace tickwire::test {
namespace {

constexpr std::size_t kMaxSectionBytes = 1 << 18;

Bytes mutate_section(FuzzedDataProvider& input, ByteSpan compressed) {
  Bytes bytes = *decompress_bytes(compressed, kMaxSectionBytes);
  mutate_bytes(input, bytes, kMaxSectionBytes);
  return compress_bytes(bytes);
}

void load_checkpoint(FuzzedDataProvider& input) {
  static const GameDefinition game = make_test_game();
  static const Bytes valid_bytes = [] {
    ScriptedMatch source(game);
    source.add_players(4);
    source.run_ticks(40);
    return *source.get_match().save_checkpoint();
  }();
  const Checkpoint valid = *decode_checkpoint(valid_bytes);
  Bytes content = serialize(Checkpoint{valid.header, mutate_section(input, valid.compressed_events),
                                       mutate_section(input, valid.compressed_state)});
  if (input.ConsumeBool()) {
    mutate_bytes(input, content, kMaxSectionBytes);
  }
  const auto match = Match::load(game, wrap_content(kCheckpointFormatVersion, content));
  if (match.is_ok()) {
    const Bytes saved = *(*match)->save_checkpoint();
    check(*(*Match::load(game, saved))->save_checkpoint() == saved,
          "a loaded match must survive another save and load");
  }
  std::ignore = Match::load(game, input.ConsumeRemainingBytes<std::byte>());
}

}  // namespace
}  // namespace tickwire::test

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  FuzzedDataProvider input(data, size);
  tickwire::test::load_checkpoint(input);
  return 0;
}
