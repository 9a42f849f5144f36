#include "snapshot/measurement/codec_loopback.h"

#include <algorithm>

namespace tickwire {

CodecLoopback::CodecLoopback(std::shared_ptr<const WorldLayout> layout,
                             std::shared_ptr<const RelevanceRule> rule)
    : history_(std::move(layout), std::move(rule)) {}

void CodecLoopback::add_client(PlayerIndex viewer, Tick age, std::uint8_t depth) {
  check(age >= 1 && age <= kMaxBaselineAge, "the age must be from 1 to kMaxBaselineAge");
  // These clients ignore the decoder's acknowledgements, so it must retain every view of that age.
  auto decoder = std::make_unique<SnapshotDecoder>(history_.get_plan().layout, viewer, age + 1);
  clients_.insert(std::ranges::upper_bound(clients_, age, {}, &Client::age),
                  {viewer, age, depth, std::move(decoder)});
}

void CodecLoopback::remove_client(PlayerIndex viewer) {
  std::erase_if(clients_, [&](const Client& client) { return client.viewer == viewer; });
}

void CodecLoopback::encode_snapshots() {
  const Tick tick = history_.get_newest_world().get_tick();
  requests_.clear();
  for (Client& client : clients_) {
    client.first_tick = client.first_tick.value_or(tick);
    const bool has_baseline =
        tick >= *client.first_tick + client.age && history_.has_baseline(tick - client.age);
    client.baseline = has_baseline ? std::optional(tick - client.age) : std::nullopt;
    requests_.push_back({client.viewer, client.baseline, client.baseline, {client.depth}});
  }
  payloads_.clear();
  encoder_.encode(requests_, payloads_);
  for (std::size_t index = 0; index < clients_.size(); ++index) {
    clients_[index].payload =
        std::span(payloads_).subspan(requests_[index].offset, requests_[index].size);
  }
}

Status CodecLoopback::decode_snapshot(const Client& client, BitUsage* usage) {
  client.decoder->set_bit_usage(client.baseline ? usage : nullptr);
  return client.decoder->decode(history_.get_newest_world().get_tick(), client.baseline,
                                client.payload);
}

}  // namespace tickwire
