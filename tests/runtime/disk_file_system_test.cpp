#include "runtime/disk/disk_file_system.h"

#include <sys/resource.h>

#include <csignal>

#include "common/byte_stream.h"
#include "support/runtime_fixture.h"

namespace tickwire::test {
namespace {

class DiskFileSystemTest : public DirectoryTest {
 protected:
  std::string read_text(const std::string& name, std::uint64_t offset, std::size_t size) {
    Bytes bytes(3);
    EXPECT_TRUE(files.read_file(name, offset, size, bytes).is_ok());
    return std::string(to_string_view(bytes));
  }

  DiskFileSystem files{get_path()};
};

TEST_F(DiskFileSystemTest, ReadsWhatWasAppendedUpToTheEnd) {
  {
    const std::unique_ptr<WritableFile> file = *files.create_file("a");
    ASSERT_TRUE(file->append(to_byte_span("hello ")).is_ok());
    ASSERT_TRUE(file->sync().is_ok());
    ASSERT_TRUE(file->append(to_byte_span("world")).is_ok());
    ASSERT_TRUE(file->sync().is_ok());
  }
  EXPECT_EQ(read_text("a", 1, 3), "ell");
  EXPECT_EQ(read_text("a", 6, std::size_t{1} << 40), "world");
  EXPECT_EQ(read_text("a", 99, 10), "");
}

TEST_F(DiskFileSystemTest, LogFileHoldsItsContentAndZerosAfterEachSyncAndNoZerosWhenClosed) {
  std::unique_ptr<WritableFile> file = *files.create_log_file("log");
  std::string expected;
  for (const std::size_t size : {48, 4048, 0, 4096, 1, 8191, 300000, 3000, 262144, 5}) {
    const std::string batch(size, static_cast<char>('a' + expected.size() % 26));
    expected += batch;
    ASSERT_TRUE(file->append(to_byte_span(batch).first(size / 2)).is_ok());
    ASSERT_TRUE(file->append(to_byte_span(batch).subspan(size / 2)).is_ok());
    ASSERT_TRUE(file->sync().is_ok());
    const std::string content = read_text("log", 0, 1 << 30);
    ASSERT_TRUE(content.starts_with(expected)) << size;
    ASSERT_EQ(content == expected, size == 48) << "only the first sync adds no padding";
    ASSERT_EQ(content.find_first_not_of('\0', expected.size()), std::string::npos) << size;
  }
  ASSERT_TRUE(file->append(to_byte_span("marker")).is_ok());
  file.reset();

  EXPECT_TRUE(read_text("log", 0, 1 << 30) == expected + "marker");
}

TEST_F(DiskFileSystemTest, LogFileNeverSucceedsAfterAFailedWriteAndKeepsWhatWasSynced) {
  std::unique_ptr<WritableFile> file = *files.create_log_file("log");
  ASSERT_TRUE(file->append(to_byte_span("synced")).is_ok() && file->sync().is_ok());
  rlimit limit{};
  getrlimit(RLIMIT_FSIZE, &limit);
  const rlimit small_limit{.rlim_cur = 1 << 19, .rlim_max = limit.rlim_max};
  std::signal(SIGXFSZ, SIG_IGN);
  setrlimit(RLIMIT_FSIZE, &small_limit);
  std::ignore = file->append(Bytes(1 << 20, std::byte{1}));
  const Status status = file->sync();
  setrlimit(RLIMIT_FSIZE, &limit);

  EXPECT_THAT(status, is_error(StatusCode::kInternal, "File too large"));
  EXPECT_FALSE(file->sync().is_ok());
  file.reset();
  EXPECT_EQ(read_text("log", 0, 1 << 30), "synced");
}

TEST_F(DiskFileSystemTest, ListsRegularFilesByName) {
  write_file("c", "123");
  write_file("b", "1");
  write_file("removed", "1");
  std::filesystem::create_directory(get_path("directory"));
  ASSERT_TRUE(files.rename_file("c", "a").is_ok());
  ASSERT_TRUE(files.remove_file("removed").is_ok());
  ASSERT_TRUE(files.sync_directory().is_ok());

  EXPECT_THAT(*files.list_files(),
              testing::ElementsAre(testing::FieldsAre("a", 3), testing::FieldsAre("b", 1)));
}

TEST_F(DiskFileSystemTest, ErrorsHaveTheirCodeAndNameThePath) {
  const std::string path = write_file("a", "");
  Bytes bytes;

  EXPECT_THAT(files.create_file("a").get_status(), is_error(StatusCode::kAlreadyExists, path));
  EXPECT_THAT(files.read_file("b", 0, 1, bytes), is_error(StatusCode::kNotFound, get_path("b")));
  EXPECT_THAT(DiskFileSystem(get_path("c")).list_files().get_status(),
              is_error(StatusCode::kNotFound, get_path("c")));
}

}  // namespace
}  // namespace tickwire::test
