// Reads retained files for other nodes' drains. Each is read once, however often they ask.
#pragma once

#include <deque>
#include <map>

#include "node/outbox/outbox_disk.h"
#include "node/services/service_context.h"

namespace tickwire {

[[nodiscard]] std::vector<ResultCopy> list_copies(const std::optional<OutboxContent>& content);

// Reads one match at a time, so that other work of the archive thread waits for at most that one.
class CopyVerifier {
 public:
  using CopiesCallback = Callback<const std::vector<ResultCopy>&>;

  explicit CopyVerifier(ServiceContext& context) : context_(context) {}

  // Calls `callback` once, possibly before returning. The copies are empty if a file is damaged.
  // `files` are all files of one incarnation, and not empty.
  void read_copies(const std::vector<OutboxFile>& files, CopiesCallback callback);

 private:
  using Key = std::pair<Incarnation, std::size_t>;  // With the number of files.
  struct Verification {
    std::vector<OutboxFile> files;
    std::optional<std::vector<ResultCopy>> copies{};
    std::vector<CopiesCallback> callbacks{};
  };

  void read_next_files();

  ServiceContext& context_;
  std::map<Key, Verification> verifications_;
  std::deque<Key> queue_;  // The first one is being read.
};

}  // namespace tickwire
