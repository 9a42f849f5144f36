#include "tickwire/link_model.h"

#include <gmock/gmock.h>

#include <algorithm>
#include <cstring>

#include "common/time.h"

namespace tickwire {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

constexpr TimePoint kStartTime{1h};
constexpr std::size_t kHeaderBytes = 28;
const Address server_address = Address::from_ipv4(0x7f000001, 7000);

LinkOptions make_clean_options() {
  return {.jitter_ms = 0,
          .reorder_percent = 0,
          .duplicate_percent = 0,
          .loss_percent = 0,
          .downlink_kbit_s = 1e8,
          .uplink_kbit_s = 1e8,
          .nat = false};
}

struct Delivery {
  int index = 0;
  double delay_ms = 0;
};

// Sends `count` numbered packets of `packet_size` down the link, one per `interval`.
std::vector<Delivery> send_downlink(LinkModel& link, int count, Duration interval,
                                    std::size_t packet_size = 100) {
  std::vector<Delivery> deliveries;
  const auto collect = [&](TimePoint now) {
    while (const std::optional<LinkDatagram> datagram = link.poll_downlink(now)) {
      int index = 0;
      std::memcpy(&index, datagram->bytes.data(), sizeof index);
      deliveries.push_back(
          {index, to_milliseconds(datagram->delivery_time - kStartTime - interval * index)});
    }
  };
  Bytes payload(packet_size - kHeaderBytes);
  for (int index = 0; index < count; ++index) {
    std::memcpy(payload.data(), &index, sizeof index);
    link.push_downlink(server_address, payload, kStartTime + interval * index);
    collect(kStartTime + interval * index);
  }
  collect(kNever);
  return deliveries;
}

std::vector<Delivery> send_downlink(const LinkOptions& options, int count, Duration interval,
                                    std::size_t packet_size = 100) {
  LinkModel link(options, 1, kStartTime);
  return send_downlink(link, count, interval, packet_size);
}

double get_mean_burst_length(const std::vector<Delivery>& deliveries) {
  int burst_count = 0;
  int lost_count = 0;
  for (std::size_t index = 1; index < deliveries.size(); ++index) {
    const int gap = deliveries[index].index - deliveries[index - 1].index - 1;
    burst_count += gap > 0 ? 1 : 0;
    lost_count += gap;
  }
  return static_cast<double>(lost_count) / burst_count;
}

TEST(LinkModelTest, DelaysEachDirectionByHalfTheRoundTrip) {
  LinkModel link(make_clean_options(), 1, kStartTime);
  const Bytes payload(10, std::byte{7});
  link.push_uplink(server_address, payload, kStartTime);
  link.push_downlink(server_address, payload, kStartTime);

  EXPECT_FALSE(link.poll_uplink(kStartTime + 49ms));
  EXPECT_FALSE(link.poll_downlink(kStartTime + 49ms));
  EXPECT_NEAR(to_milliseconds(link.get_next_uplink_time() - kStartTime), 50, 0.001);
  EXPECT_NEAR(to_milliseconds(link.get_next_downlink_time() - kStartTime), 50, 0.001);
  const std::optional<LinkDatagram> datagram = link.poll_uplink(kStartTime + 51ms);
  ASSERT_TRUE(datagram);
  EXPECT_EQ(datagram->address, server_address);
  EXPECT_TRUE(std::ranges::equal(datagram->bytes, payload));
  EXPECT_EQ(link.get_next_uplink_time(), kNever);
}

TEST(LinkModelTest, JitterKeepsTheOrder) {
  LinkOptions options = make_clean_options();
  options.jitter_ms = 10;
  const std::vector<Delivery> deliveries = send_downlink(options, 5000, 2ms);

  EXPECT_TRUE(std::ranges::is_sorted(deliveries, {}, &Delivery::index));
  const auto [fastest, slowest] = std::ranges::minmax(deliveries, {}, &Delivery::delay_ms);
  EXPECT_NEAR(fastest.delay_ms, 50.5, 0.5);
  EXPECT_NEAR(slowest.delay_ms, 60, 0.1);
}

TEST(LinkModelTest, ReordersAndDuplicatesAtTheConfiguredRates) {
  LinkOptions options = make_clean_options();
  options.reorder_percent = 5;
  options.duplicate_percent = 2;
  const std::vector<Delivery> deliveries = send_downlink(options, 20'000, 1ms);

  EXPECT_NEAR(static_cast<double>(deliveries.size()), 20'400, 80);
  EXPECT_FALSE(std::ranges::is_sorted(deliveries, {}, &Delivery::index));
  const auto held_count = std::ranges::count_if(deliveries, [](const Delivery& delivery) {
    return delivery.delay_ms >= 60 && delivery.delay_ms <= 85.01;
  });
  EXPECT_NEAR(static_cast<double>(held_count), 1020, 120);
}

TEST(LinkModelTest, EachLossModelHasItsShareAndBurstLength) {
  constexpr int kCount = 100'000;
  const std::array<std::pair<LossModel, double>, 3> expected_burst_lengths{
      {{LossModel::kUniform, 1.11}, {LossModel::kGilbert, 3}, {LossModel::kOutage, 2.15}}};
  for (const auto& [model, burst_length] : expected_burst_lengths) {
    LinkOptions options = make_clean_options();
    options.loss_model = model;
    options.loss_percent = 10;
    const std::vector<Delivery> deliveries = send_downlink(options, kCount, Duration(1s) / 60);

    EXPECT_NEAR(static_cast<double>(deliveries.size()) / kCount, 0.9, 0.006);
    EXPECT_NEAR(get_mean_burst_length(deliveries), burst_length, burst_length * 0.05);

    options.loss_percent = 100;
    EXPECT_TRUE(send_downlink(options, 100, 10ms).empty());
  }
}

// The expected values are from a separate model of the same link.
TEST(LinkModelTest, IdealSenderHasTheKnownViewLagOnTheDefaultLink) {
  LinkModel link({.rtt_ms = 0}, 1, kStartTime);
  std::vector<std::pair<TimePoint, TimePoint>> arrivals;
  for (Tick tick = 0; tick < 200'000; ++tick) {
    const TimePoint send_time = kStartTime + get_tick_offset(tick, 60);
    if (const std::optional<TimePoint> arrival_time = link.probe_ideal_downlink(send_time)) {
      arrivals.emplace_back(*arrival_time, send_time);
    }
  }
  std::ranges::sort(arrivals);
  std::vector<double> lags_ms;
  TimePoint frame_time = kStartTime;
  TimePoint newest_send_time = kStartTime;
  for (const auto& [arrival_time, send_time] : arrivals) {
    for (; frame_time < arrival_time; frame_time += 7ms) {
      lags_ms.push_back(to_milliseconds(frame_time - newest_send_time));
    }
    newest_send_time = std::max(newest_send_time, send_time);
  }
  std::ranges::sort(lags_ms);

  EXPECT_NEAR(lags_ms[lags_ms.size() / 2], 14, 1);
  EXPECT_NEAR(lags_ms[lags_ms.size() * 99 / 100], 69, 1.5);
  EXPECT_NEAR(lags_ms[lags_ms.size() * 999 / 1000], 93, 4);
}

TEST(LinkModelTest, IdealSenderIncludesTheOutagesOfTheDownlink) {
  LinkOptions options = make_clean_options();
  options.loss_percent = 30;
  LinkModel link(options, 1, kStartTime);
  std::vector<int> delivered_indices;
  for (const Delivery& delivery : send_downlink(link, 2000, 5ms)) {
    delivered_indices.push_back(delivery.index);
  }
  std::vector<int> ideal_indices;
  for (int index = 0; index < 2000; ++index) {
    if (link.probe_ideal_downlink(kStartTime + 5ms * index)) {
      ideal_indices.push_back(index);
    }
  }

  EXPECT_LT(ideal_indices.size(), 1600);
  EXPECT_EQ(ideal_indices, delivered_indices);
}

TEST(LinkModelTest, BottleneckSerializesPacketsAndDropsTheTailOfAFullQueue) {
  LinkOptions options = make_clean_options();
  options.downlink_kbit_s = 800;
  options.queue_ms = 35;
  const std::vector<Delivery> deliveries = send_downlink(options, 10, 0ms, 1000);

  ASSERT_EQ(deliveries.size(), 3);
  EXPECT_NEAR(deliveries[0].delay_ms, 60, 0.001);
  EXPECT_NEAR(deliveries[2].delay_ms, 80, 0.001);
}

TEST(LinkModelTest, DropsPacketsAboveTheMtuIncludingHeaders) {
  EXPECT_EQ(send_downlink(make_clean_options(), 1, 0ms, 1280).size(), 1);
  EXPECT_EQ(send_downlink(make_clean_options(), 1, 0ms, 1281).size(), 0);
  EXPECT_EQ(get_ip_packet_size(*parse_address("[::1]:1"), 1200), 1248);
}

TEST(LinkModelTest, NatAdmitsOnlyAddressesThatWereSentToWithinFifteenSeconds) {
  LinkOptions options = make_clean_options();
  options.nat = true;
  LinkModel link(options, 1, kStartTime);
  const auto is_admitted = [&](const Address& source, Duration time) {
    link.push_downlink(source, Bytes(1), kStartTime + time);
    return link.poll_downlink(kStartTime + time + 60ms).has_value();
  };

  EXPECT_FALSE(is_admitted(server_address, 0s));
  link.push_uplink(server_address, Bytes(1), kStartTime + 1s);
  EXPECT_FALSE(is_admitted(Address::from_ipv4(0x7f000001, 7001), 2s));
  EXPECT_TRUE(is_admitted(server_address, 15s));
  EXPECT_FALSE(is_admitted(server_address, 16s));
  link.push_uplink(server_address, Bytes(1), kStartTime + 17s);
  link.clear_nat_mappings();
  EXPECT_FALSE(is_admitted(server_address, 18s));
}

TEST(LinkModelTest, BlackoutLosesEverythingInAllDirections) {
  LinkModel link(make_clean_options(), 1, kStartTime);
  link.add_blackout(kStartTime + 20ms, kStartTime + 80ms);
  link.push_uplink(server_address, Bytes(1), kStartTime + 30ms);

  EXPECT_EQ(send_downlink(link, 10, 10ms).size(), 4);
  EXPECT_EQ(link.get_next_uplink_time(), kNever);
  EXPECT_FALSE(link.probe_ideal_downlink(kStartTime + 79ms));
  EXPECT_TRUE(link.probe_ideal_downlink(kStartTime + 80ms));
}

TEST(LinkModelTest, TraceReleasesFifteenHundredBytesPerLineAndLoops) {
  LinkOptions options = make_clean_options();
  options.rtt_ms = 0;
  options.loss_model = LossModel::kTrace;
  options.trace = *parse_link_trace("10\n20\n");
  options.queue_ms = 100;
  LinkModel link(options, 1, kStartTime);
  const std::vector<Delivery> deliveries = send_downlink(link, 50, 0ms, 500);

  ASSERT_EQ(deliveries.size(), 30);
  EXPECT_LE(deliveries[0].delay_ms, 10);
  for (const Delivery& delivery : deliveries) {
    const int opportunity = delivery.index / 3;
    EXPECT_NEAR(delivery.delay_ms - deliveries[0].delay_ms, opportunity * 10, 0.001);
  }
  EXPECT_EQ(link.get_downlink_capacity(kStartTime, kStartTime + 1s), 150'000);
}

TEST(LinkModelTest, TraceParserAcceptsWindowsFilesAndNamesABadLine) {
  EXPECT_THAT(**parse_link_trace("\xef\xbb\xbf"
                                 "0\r\n\r\n 5 \r\n5"),
              ElementsAre(0, 5, 5));
  EXPECT_THAT(parse_link_trace("1\n2.5\n").get_status().get_message(), HasSubstr("line 2"));
  EXPECT_THAT(parse_link_trace("7\n\n6\n").get_status().get_message(), HasSubstr("line 3"));
  EXPECT_FALSE(parse_link_trace("0\n").is_ok());
}

TEST(LinkModelTest, ValidationNamesTheOptionAndItsRange) {
  EXPECT_TRUE(validate_link_options({}).is_ok());
  EXPECT_EQ(validate_link_options({.loss_percent = 101}).get_message(),
            "loss_percent is 101; allowed: 0 to 100");
  EXPECT_FALSE(validate_link_options({.loss_model = LossModel::kTrace}).is_ok());
}

}  // namespace
}  // namespace tickwire
