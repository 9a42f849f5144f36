// Mutates a valid history below its checksum, and checks what decodes against a valid journal.
#include "match/compression.h"
#include "match/envelope.h"
#include "scenario/check/checker.h"
#include "support/fuzz_bytes.h"
#include "support/journaled_node.h"
#include "support/scripted_match.h"

namespace tickwire::test {
namespace {

struct Recording {
  Recording() {
    ScriptedMatch source(game);
    node.start_replica(1, source.get_match());
    source.add_players(1);
    ClientHistory& client = history.clients.emplace_back(ClientHistory{.player_id = "player-0"});
    while (source.get_match().get_tick() < 12) {
      const Frame& frame = source.run_tick();
      node.append_frame(1, frame);
      client.record_view(source.get_match().get_world(), 0);
      for (const FrameInput& entry : frame.inputs) {
        client.record_input(*game.schema, entry.sequence, entry.input, {});
      }
      if (!frame.events.empty()) {
        client.record_event(frame.get_event(0).to_event(), {});
      }
    }
    node.commit();
    checker.emplace(game, std::vector{JournalSource{.files = &node.get_disk()}}, CheckerOptions());
  }

  GameDefinition game = make_test_game();
  JournaledNode node;
  MatchHistory history{.match_id = "match-1"};
  std::optional<Checker> checker;
};

void check_history(FuzzedDataProvider& input) {
  static const Recording recording;
  Bytes content = serialize(recording.history);
  mutate_bytes(input, content, 4096);
  mutate_bytes(input, content, 4096);
  const auto history = decode_history(wrap_content(kHistoryFormatVersion, compress_bytes(content)));
  if (history.is_ok()) {
    check(*decode_history(encode_history(*history)) == *history, "a history must survive encoding");
    std::ignore = recording.checker->check_match(*history);
  }
  std::ignore =
      decode_history(wrap_content(kHistoryFormatVersion, input.ConsumeRemainingBytes<std::byte>()));
}

}  // namespace
}  // namespace tickwire::test

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  FuzzedDataProvider input(data, size);
  tickwire::test::check_history(input);
  return 0;
}
