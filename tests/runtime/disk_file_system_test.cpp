#include "runtime/disk_file_system.h"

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
