#include <sys/wait.h>
#include <unistd.h>

#include <fstream>
#include <set>

#include "local_cluster/port_reservation.h"
#include "local_cluster/report_file_reader.h"
#include "local_cluster/restartable_process.h"
#include "runtime/process/report_file.h"
#include "runtime/system/system.h"
#include "support/namespace_fixture.h"

namespace tickwire::test {
namespace {

using ProcessTest = DirectoryTest;

TEST_F(ProcessTest, DescriptorTableNeedNotGrowAfterTheLimitIsRaised) {
  raise_descriptor_limit();
  std::ifstream status("/proc/self/status");
  for (std::string word; status >> word && word != "FDSize:";) {
  }
  std::int64_t table_size = 0;
  status >> table_size;
  EXPECT_GE(table_size, std::min<std::int64_t>(sysconf(_SC_OPEN_MAX), 1 << 16));
}

TEST_F(ProcessTest, ChildOutlivesTheThreadThatStartedItButNotItsOwner) {
  std::unique_ptr<ChildProcess> child;
  std::jthread([&] { child = *ChildProcess::start({{"sleep", "1000"}, get_path("log")}); }).join();
  const pid_t pid = child->get_pid();
  EXPECT_EQ(child->wait_for_exit(100ms), std::nullopt);
  EXPECT_EQ(getpgid(pid), pid);

  child.reset();
  EXPECT_EQ(getpgid(pid), -1);
}

TEST_F(ProcessTest, ChildRunsOnItsCoresAndKeepsItsUsageAfterTheExit) {
  const int core = get_allowed_cores().back();
  const auto child = *ChildProcess::start(
      {{"sh", "-c", "grep Cpus_allowed_list /proc/self/status; exit 3"}, get_path("log"), {core}});

  EXPECT_EQ(child->wait_for_exit(kTestTimeout), 3);
  EXPECT_EQ(*read_file(get_path("log")), "Cpus_allowed_list:\t" + std::to_string(core) + "\n");
  EXPECT_GT(child->get_usage().cpu_time, Duration::zero());
}

TEST_F(ProcessTest, FailedStartQuotesTheLog) {
  RestartableProcess process({{get_path("missing-program")}, get_path("log")});
  ASSERT_TRUE(process.restart().is_ok());

  EXPECT_THAT(process.wait_until_ready("it", [] { return false; }),
              is_error(StatusCode::kUnavailable, "missing-program"));
}

TEST_F(ProcessTest, ReservationsNeverOverlap) {
  std::array<PortReservation, 2> reservations;
  std::set<int> ports;
  for (int index = 0; index < 300; ++index) {
    const int first_port = *reservations.at(index % 2).reserve_ports(2);
    ports.insert({first_port, first_port + 1});
  }
  EXPECT_EQ(ports.size(), 600);
}

TEST_F(ProcessTest, ReportReaderWaitsForTheRestOfAPartialReport) {
  ReportFileReader reader = *ReportFileReader::create(get_path("reports"));
  Bytes bytes;
  append_worker_report({.worker_id = 1}, bytes);
  append_worker_report({.worker_id = 2, .events = {{.detail = "detail"}}}, bytes);
  std::vector<WorkerReport> reports;
  for (const std::byte byte : bytes) {
    std::ofstream(get_path("reports"), std::ios::app) << static_cast<char>(byte);
    std::ranges::move(reader.read_new_reports(), std::back_inserter(reports));
  }
  ASSERT_EQ(reports.size(), 2);
  EXPECT_EQ(reports[1].events.at(0).detail, "detail");
}

}  // namespace
}  // namespace tickwire::test
