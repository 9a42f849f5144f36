// Transfers of archive files over a link with a bottleneck and an unlimited queue.
#include "node/archive/copy_chunk_fetch.h"

#include <gtest/gtest.h>

#include <deque>

#include "support/known_failure.h"
#include "tickwire/random.h"

namespace tickwire {
namespace {

struct LinkOptions {
  double kbit_s = 0;
  Duration one_way_delay{};
  double loss_probability = 0;
};

class ThrottledEndpoint final : private DatagramSink, private PeerReceiver {
 public:
  ThrottledEndpoint(std::uint16_t id, const std::shared_ptr<const Keyring>& keyring,
                    Scheduler& scheduler)
      : worker{.id = id, .peer_address = Address::from_ipv4(0x7f000001, id)},
        link(to_peer(worker), keyring),
        sender(link, scheduler),
        rpc(sender, scheduler) {}

  void deliver_datagrams(ThrottledEndpoint& receiver, const LinkOptions& options, TimePoint now) {
    link.flush(*this);
    for (Bytes& datagram : std::exchange(datagrams_, {})) {
      sent_bytes += datagram.size();
      queue_end_time_ =
          std::max(queue_end_time_, now) +
          from_milliseconds(8.0 * static_cast<double>(datagram.size()) / options.kbit_s);
      if (!random_.draw_bool(options.loss_probability)) {
        queue_.emplace_back(queue_end_time_ + options.one_way_delay, std::move(datagram));
      }
    }
    for (; !queue_.empty() && queue_.front().first <= now; queue_.pop_front()) {
      receiver.link.handle_datagram(queue_.front().second, now, receiver);
    }
  }

  WorkerEndpoint worker;
  PeerLink link;
  PeerSender sender;
  Rpc rpc;
  std::size_t sent_bytes = 0;

 private:
  std::span<std::byte> add_datagram(const Address& /*destination*/, std::size_t size) override {
    return datagrams_.emplace_back(size);
  }
  void handle_peer_message(const Peer& source, ByteSpan bytes) override {
    PeerMessage message;
    ASSERT_TRUE(deserialize(bytes, message));
    if (const auto* request = std::get_if<RpcRequestMessage>(&message)) {
      rpc.handle_request(source, *request);
    } else {
      rpc.handle_response(source, std::get<RpcResponseMessage>(message));
    }
  }
  void handle_peer_gone(const Peer& peer) override { rpc.handle_peer_gone(peer); }

  std::deque<Bytes> datagrams_;
  std::deque<std::pair<TimePoint, Bytes>> queue_;  // By arrival time.
  TimePoint queue_end_time_;
  Random random_{worker.id};
};

class CopyChunkFetchTest : public testing::Test {
 protected:
  static constexpr std::size_t kFileBytes = 100 * kCopyChunkBytes;

  CopyChunkFetchTest() {
    source.rpc.serve<ReadCopyChunkRequest>(
        [](const ReadCopyChunkRequest& /*request*/, const Callback<CopyChunk>& respond) {
          respond({Status(), Bytes(kCopyChunkBytes)});
        });
    source.rpc.serve<DescribeCopyRequest>([](const DescribeCopyRequest& /*request*/,
                                             const Callback<CopyState>& respond) { respond({}); });
  }

  void fetch_chunks(std::uint64_t offset) {
    fetch_copy_chunk(target.rpc, source.worker, {"m", {}, offset},
                     [this, offset](const Result<CopyChunk>& chunk) {
                       if (chunk.is_ok() && offset + kCopyChunkBytes < kFileBytes) {
                         fetch_chunks(offset + kCopyChunkBytes);
                         return;
                       }
                       EXPECT_TRUE(chunk.is_ok()) << "the call timed out at offset " << offset;
                       ++finished_count;
                     });
  }

  void run_transfers(int transfer_count, const LinkOptions& options) {
    for (int index = 0; index < transfer_count; ++index) {
      fetch_chunks(0);
    }
    run_until_finished(transfer_count, options);
  }

  void run_until_finished(int transfer_count, const LinkOptions& options) {
    while (finished_count < transfer_count) {
      scheduler.set_now(scheduler.get_now() + 1ms);
      while (scheduler.get_next_deadline() <= scheduler.get_now()) {
        scheduler.run_next_timer();
      }
      target.deliver_datagrams(source, options, scheduler.get_now());
      source.deliver_datagrams(target, options, scheduler.get_now());
    }
  }

  SeededEntropy entropy{1};
  std::shared_ptr<const Keyring> keyring = std::make_shared<Keyring>(Keyring::generate(entropy));
  Scheduler scheduler{TimePoint()};
  ThrottledEndpoint target{1, keyring, scheduler};
  ThrottledEndpoint source{2, keyring, scheduler};
  int finished_count = 0;
};

TEST_F(CopyChunkFetchTest, SlowLinkCarriesEachChunkOnce) {
  run_transfers(1, {.kbit_s = 2000});
  EXPECT_LT(source.sent_bytes, kFileBytes * 6 / 5);
}

TEST_F(CopyChunkFetchTest, EightTransfersShareASlowLink) {
  run_transfers(8, {.kbit_s = 2000, .one_way_delay = 40ms});
  EXPECT_LT(source.sent_bytes, 8 * kFileBytes * 6 / 5);
}

TEST_F(CopyChunkFetchTest, TransferFinishesOnASlowLinkWithLoss) {
  run_transfers(1, {.kbit_s = 2000, .loss_probability = 0.1});
}

TEST_F(CopyChunkFetchTest, TransfersFinishOnALongPathWithLoss) {
  run_transfers(8, {.kbit_s = 1e6, .one_way_delay = 100ms, .loss_probability = 0.1});
}

using CopyChunkFetchKnownIssueTest = CopyChunkFetchTest;

// A target of 0.3.0 retransmits its request without a probe.
TEST_F(CopyChunkFetchKnownIssueTest, SlowLinkCarriesAChunkOnceToATargetThatDoesNotProbe) {
  target.rpc.call(source.worker, ReadCopyChunkRequest{"m", {}, 0}, {2s},
                  [this](const Result<CopyChunk>& /*chunk*/) { ++finished_count; });
  run_until_finished(1, {.kbit_s = 2000});
  test::expect_known_failure([&] { EXPECT_LT(source.sent_bytes, 2 * kCopyChunkBytes); });
}

// The chunk needs about 3 s on this link, which exceeds the timeout of its call.
TEST_F(CopyChunkFetchKnownIssueTest, ChunkArrivesAt100KilobitsPerSecond) {
  Status status;
  fetch_copy_chunk(target.rpc, source.worker, {"m", {}, 0}, [&](const Result<CopyChunk>& chunk) {
    status = chunk.get_status();
    ++finished_count;
  });
  run_until_finished(1, {.kbit_s = 100});
  ASSERT_GE(source.sent_bytes, kCopyChunkBytes);
  test::expect_known_failure([&] { EXPECT_TRUE(status.is_ok()) << status.get_message(); });
}

}  // namespace
}  // namespace tickwire
