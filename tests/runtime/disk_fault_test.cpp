#include "journal/journal_writer.h"
#include "journal/match_export.h"
#include "runtime/disk/journal_set.h"
#include "runtime/process/diagnostics.h"
#include "support/private_network.h"
#include "support/runtime_fixture.h"
#include "support/scripted_match.h"

namespace tickwire::test {
namespace {

class DiskFaultTest : public DirectoryTest {
 protected:
  std::unique_ptr<JournalWriter> open_writer(FileSystem& disk) {
    return *JournalWriter::open(disk, {.min_free_bytes = 0}, entropy);
  }

  // Requires `enter_private_network`.
  void run_on_small_volume(const std::string& options, const std::function<void()>& action) {
    const std::string path = get_path("journal");
    run_script(fmt::format("mkdir {0}; mount -t tmpfs -o {1} tmpfs {0}", path, options));
    action();
    run_script("umount " + path);
  }

  SeededEntropy entropy{1};
  DiskFileSystem files{get_path()};
};

TEST_F(DiskFaultTest, SegmentWhoseAttributesCannotBeReadIsAReadError) {
  const std::string name = make_segment_name(1);
  std::filesystem::create_symlink(name, get_path(name));  // `stat` fails with ELOOP.
  const JournalIndex index = scan_journal(files);
  EXPECT_TRUE(index.has_read_error);
  EXPECT_THAT(index.corruptions, testing::Contains(testing::HasSubstr(name)));
}

TEST_F(DiskFaultTest, ExportReadsASegmentThatWasDeletedAfterTheScan) {
  const GameDefinition game = make_test_game();
  ScriptedMatch primary(game);
  const std::unique_ptr<JournalWriter> writer = open_writer(files);
  const Bytes checkpoint = *primary.get_match().save_checkpoint();
  writer->append(serialize(JournalRecord{1, ReplicaStartRecord{.checkpoint = checkpoint}}));
  ASSERT_TRUE(writer->commit().is_ok());

  const auto journals = JournalSet::open(std::array{get_path()}, {.match_id = "match-1"});
  ASSERT_EQ((*journals)->get_logs().size(), 1U);
  ASSERT_TRUE(files.remove_file(make_segment_name(1)).is_ok());
  EXPECT_EQ(export_log(*(*journals)->get_logs().front()).get_status().get_message(), "");
}

TEST_F(DiskFaultTest, JournalIsUnhealthyWithoutFreeInodes) {
  if (!enter_private_network()) {
    return;
  }
  run_on_small_volume("size=8m,nr_inodes=100", [&] {
    DiskFileSystem volume(get_path("journal"));
    const std::unique_ptr<JournalWriter> writer = open_writer(volume);
    EXPECT_TRUE(writer->is_healthy());
    for (int index = 0; volume.create_file(fmt::format("filler-{}", index)).is_ok(); ++index) {
    }
    EXPECT_TRUE(writer->commit().is_ok());
    EXPECT_THAT(writer->get_health(), is_error(StatusCode::kResourceExhausted, "0 free inodes"));
  });
}

TEST_F(DiskFaultTest, DoctorMeasuresTheVolumeOfTheJournal) {
  if (!enter_private_network()) {
    return;
  }
  run_on_small_volume("size=8m", [&] {
    NodeConfig config;
    config.is_standalone = true;
    config.data_directory = get_path();
    const Finding finding = diagnose_node(config).back();
    EXPECT_EQ(finding.severity, Severity::kError);
    EXPECT_THAT(finding.message, testing::StartsWith("8 MiB are free"));
  });
}

}  // namespace
}  // namespace tickwire::test
