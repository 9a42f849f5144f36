#include "client/replica_channel.h"

#include <algorithm>

namespace tickwire {
namespace {

// With two paths, a client does not stall when one of them lacks the IP family that it uses. So a
// path tries the other family after this many unanswered messages with inputs or acknowledgements.
constexpr int kMaxUnansweredCount = 30;

}  // namespace

Delivery ReplicaChannel::receive(const Address& source, ByteSpan datagram,
                                 const ReceiveTime& time) {
  ReplicaPath* const path = get_path_index(datagram) == 0 ? &first_path_ : second_path_.get();
  if (path == nullptr) {
    return {.fault = DatagramFault::kForged};
  }
  Delivery delivery = path->receive(source, datagram, time);
  if (delivery.message && delivery.message->term == 0 && delivery.message->path_challenge) {
    path->handle_challenge(*delivery.message->path_challenge);
    request_send();
  }
  return delivery;
}

void ReplicaChannel::send(const ClientMessage& message, PathSinks sinks, TimePoint now) {
  // Keep-alives get no answer.
  const bool is_frequent = now - last_send_time_ < 1s;
  const auto send_copy = [&](ReplicaPath& path, std::size_t path_index, DatagramSink& sink) {
    const bool is_unanswered =
        sinks.second != nullptr && is_frequent && path.get_unanswered_count() > kMaxUnansweredCount;
    PacketCipher& cipher = first_path_.get_cipher();
    cipher.select_path(path_index);
    path.send(message, message.requests_reply || message.is_closing || is_unanswered, cipher, sink,
              now);
  };
  send_copy(first_path_, 0, sinks.first);
  if (sinks.second != nullptr) {
    if (!second_path_) {
      second_path_ = std::make_unique<ReplicaPath>(keys_, get_replica(), 1);
    }
    send_copy(*second_path_, 1, *sinks.second);
  }
  last_send_time_ = now;
  is_send_requested_ = false;
}

void ReplicaChannel::set_confirmed(bool is_confirmed) {
  is_send_requested_ = is_send_requested_ || (is_confirmed_ && !is_confirmed);
  is_confirmed_ = is_confirmed;
}

void ReplicaChannel::follow_families_of(const ReplicaChannel& example) {
  first_path_.prefer_family_of(example.get_replica(0).address);
  if (second_path_) {
    second_path_->prefer_family_of(example.get_replica(1).address);
  }
}

void ReplicaChannel::discard_shards() {
  first_path_.discard_shards();
  if (second_path_) {
    second_path_->discard_shards();
  }
}

TimePoint ReplicaChannel::get_shard_time() const {
  const TimePoint time = first_path_.get_shard_time();
  return second_path_ ? std::max(time, second_path_->get_shard_time()) : time;
}

int ReplicaChannel::get_unanswered_count() const {
  const int count = first_path_.get_unanswered_count();
  return second_path_ ? std::min(count, second_path_->get_unanswered_count()) : count;
}

}  // namespace tickwire
