// Tells the ExecReload command of deploy/tickwire.service how a reload has ended.
#pragma once

#include <cstdlib>

#include "runtime/system/system.h"
#include "runtime/system/text_encoding.h"

namespace tickwire {

// Writes the message of `status`, which is empty after a success, to the file "reload-error" in
// systemd's first RuntimeDirectory, if there is one. If that fails, `systemctl reload` times out.
inline void publish_reload_outcome(const Status& status) {
  // NOLINTNEXTLINE(concurrency-mt-unsafe): Tickwire never changes the environment.
  if (const char* const paths = std::getenv("RUNTIME_DIRECTORY")) {
    const std::string directory = split_text(paths, ':').front();
    std::ignore =
        write_private_file(std::filesystem::path(directory) / "reload-error", status.get_message());
  }
}

}  // namespace tickwire
