// The code in docs/tutorial.md is that of examples/hockey, which CI compiles and plays.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include <filesystem>
#include <fstream>
#include <map>
#include <string>
#include <vector>

namespace {

using Lines = std::vector<std::string>;

const std::filesystem::path kSourceDirectory = TICKWIRE_SOURCE_DIRECTORY;

Lines read_nonblank_lines(const std::filesystem::path& path) {
  std::ifstream file(path);
  Lines lines;
  for (std::string line; std::getline(file, line);) {
    if (!line.empty()) {
      lines.push_back(line);
    }
  }
  return lines;
}

// Returns the code blocks by the path in the comment before each, such as "<!-- examples/a.h -->".
std::map<std::string, Lines> read_tutorial_files() {
  std::map<std::string, Lines> files;
  std::string path;
  for (const std::string& line : read_nonblank_lines(kSourceDirectory / "docs/tutorial.md")) {
    if (line.starts_with("<!-- ")) {
      path = line.substr(5, line.size() - 9);
    } else if (line == "```") {
      path.clear();
    } else if (line.starts_with("```")) {
      EXPECT_TRUE(!path.empty() || line == "```sh" || line == "```text") << "a block has no file";
    } else if (!path.empty()) {
      files[path].push_back(line);
    }
  }
  return files;
}

TEST(TutorialTest, CodeBlocksAddUpToTheExample) {
  std::map<std::string, Lines> files = read_tutorial_files();
  for (const auto& entry :
       std::filesystem::directory_iterator(kSourceDirectory / "examples/hockey")) {
    if (entry.is_regular_file()) {
      const std::string path = entry.path().lexically_relative(kSourceDirectory);
      EXPECT_EQ(fmt::format("{}", fmt::join(files[path], "\n")),
                fmt::format("{}", fmt::join(read_nonblank_lines(entry), "\n")))
          << path;
    }
  }
  EXPECT_EQ(files.size(), 5U);
}

}  // namespace
