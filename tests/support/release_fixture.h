// tests/migration has what real nodes of each release had stored when they were killed, and the
// answers that their API had given. Never replace those files. See tests/migration/README.md.
#pragma once

#include "local_cluster/child_process.h"
#include "runtime/http/json_mapping.h"
#include "support/runtime_fixture.h"

namespace tickwire::test {

// Copies or extracts the fixture `name` into `directory`, and returns the copy's path.
inline std::filesystem::path copy_release_fixture(const std::string& name,
                                                  const std::filesystem::path& directory) {
  const std::string source = TICKWIRE_SOURCE_DIRECTORY "/tests/migration/" + name;
  if (std::filesystem::is_directory(source)) {
    std::filesystem::copy(source, directory / name, std::filesystem::copy_options::recursive);
  } else {
    const auto process =
        *ChildProcess::start({{"tar", "-xf", source + ".tar.gz", "-C", directory}, "/dev/null"});
    check(process->wait_for_exit(kTestTimeout) == 0, "cannot extract " + source);
  }
  return directory / name;
}

// Returns, for each unacknowledged match, its "events" and, if it had finished, its "result".
inline Json read_release_answers(const std::filesystem::path& fixture) {
  const auto read_json = [&](const char* name) { return Json::parse(*read_file(fixture / name)); };
  if (std::filesystem::exists(fixture / "answers.json")) {
    return read_json("answers.json");
  }
  const bool is_first_release = fixture.filename() == "cluster-0.2.0";
  return {{is_first_release ? "bots-89dca3ccfe3888d8-0" : "bots-5f5c8812b69fd6d4-0",
           {{"result", read_json("ended_result.json")},
            {"events", read_json("ended_events.json")["events"]}}},
          {is_first_release ? "bots-32c1efcb6f18745c-0" : "bots-aa4d1061427db644-0",
           read_json("running_events.json")}};
}

}  // namespace tickwire::test
