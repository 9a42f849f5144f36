#include "box2d_shooter/map.h"

#include <cstdlib>

#include "support/runtime_fixture.h"

namespace shooter {
namespace {

using tickwire::StatusCode;
using tickwire::test::is_error;

constexpr std::string_view kCleanMap = "####\n#S.#\n####\n";

TEST(MapTest, ReadsTilesAndSpawns) {
  const Map map = *Map::parse(kCleanMap, "a.map");
  EXPECT_EQ(map.get_width(), 4);
  EXPECT_THAT(map.get_floor_tiles(), testing::ElementsAre(5, 6));
  EXPECT_THAT(map.get_spawn_tiles(), testing::ElementsAre(5));
  EXPECT_EQ(map.get_tile(map.get_centre(6)), 6);
  EXPECT_EQ(map.get_tile({-100, 100}), 8);
}

TEST(MapTest, ByteOrderMarkLineEndingsAndCommentsDoNotChangeTheMap) {
  for (const std::string_view text : {"\xEF\xBB\xBF####\r\n#S.#\r\n####\r\n", "####\n#S.#\n####",
                                      "\r\n\n####  \n\n#S.#\t\n####\n\n",
                                      "\xEF\xBB\xBF; Comment\r\n####\r\n#S.# ; Comment\r\n####"}) {
    EXPECT_EQ(*Map::parse(text, "a.map"), *Map::parse(kCleanMap, "a.map")) << text;
  }
}

TEST(MapTest, ErrorNamesTheFileLineAndCause) {
  const std::string wide_wall(kMaxMapSide + 1, '#');
  const std::vector<std::pair<std::string, std::string>> cases{
      {"", "a.map: the file has no rows"},
      {"; Comment\n\n", "a.map: the file has no rows"},
      {"####\n\n#Sx#\n####", R"(a.map:3: column 3 has "x"; a tile is "#", "." or "S")"},
      {std::string("\xFF\xFE#\0", 4), "a.map:1: column 1 has the byte 0xff"},
      {"####\n#S#\n####", "a.map:2: the row has 3 tiles, but the first row has 4"},
      {"####\n#S..\n####", "a.map:2: column 4 is on the border, and must be a wall"},
      {"####\n#S.#\n#.##", "a.map:3: column 2 is on the border, and must be a wall"},
      {"####\n#..#\n####", R"(a.map: the map has no spawn tile "S")"},
      {wide_wall + "\n" + wide_wall, "a.map: the map has 65 by 2 tiles; the limit is 64 by 64"},
      {std::string(70000, '\n'), "a.map: the file exceeds 65536 bytes"}};
  for (const auto& [text, message] : cases) {
    EXPECT_THAT(Map::parse(text, "a.map").get_status(),
                is_error(StatusCode::kFailedPrecondition, message));
  }
}

class MapDirectoryTest : public tickwire::test::DirectoryTest {
 protected:
  MapDirectoryTest() { setenv("SHOOTER_MAP_DIRECTORY", get_path().c_str(), 1); }
  ~MapDirectoryTest() override { unsetenv("SHOOTER_MAP_DIRECTORY"); }
};

TEST_F(MapDirectoryTest, LoadsOnlyReadableFilesOfTheDirectory) {
  write_file("small.map", kCleanMap);
  std::filesystem::create_directory(get_path("directory.map"));
  EXPECT_TRUE(Map::load("small").is_ok());
  EXPECT_THAT(Map::load("depot").get_status(),
              is_error(StatusCode::kNotFound, "depot.map: No such file or directory"));
  EXPECT_THAT(Map::load("directory").get_status(),
              is_error(StatusCode::kNotFound, "directory.map: Is a directory"));
  for (const char* const name : {"", "./small", "../small"}) {
    EXPECT_THAT(Map::load(name).get_status(), is_error(StatusCode::kInvalidArgument, "\"map\""));
  }
}

}  // namespace
}  // namespace shooter
