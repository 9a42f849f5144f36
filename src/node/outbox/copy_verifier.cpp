#include "node/outbox/copy_verifier.h"

namespace tickwire {
namespace {

// A caller whose call has timed out gets the outcome with its next poll within this time.
constexpr Duration kOutcomeLifetime = 1min;

}  // namespace

std::vector<ResultCopy> list_copies(const std::optional<OutboxContent>& content) {
  std::vector<ResultCopy> copies;
  if (content) {
    std::ranges::transform(content->sources, std::back_inserter(copies), &CopySource::copy);
  }
  return copies;
}

void CopyVerifier::read_copies(const std::vector<OutboxFile>& files, CopiesCallback callback) {
  const Key key(files.front().incarnation, files.size());
  const auto [entry, is_new] = verifications_.try_emplace(key, Verification{files});
  Verification& verification = entry->second;
  if (verification.copies) {
    callback(*verification.copies);
    return;
  }
  verification.callbacks.push_back(std::move(callback));
  if (is_new) {
    queue_.push_back(key);
    if (queue_.size() == 1) {
      read_next_files();
    }
  }
}

void CopyVerifier::read_next_files() {
  const Key key = queue_.front();
  context_.archive.submit(
      [files = verifications_.at(key).files](ArchiveStore& store) {
        std::optional<JournalScan> scan;
        return list_copies(read_outbox_content(store, files, scan));
      },
      [this, key](const std::vector<ResultCopy>& copies) {
        Verification& verification = verifications_.at(key);
        verification.copies = copies;
        for (const CopiesCallback& callback : std::exchange(verification.callbacks, {})) {
          callback(copies);
        }
        context_.scheduler.run_after(kOutcomeLifetime, [this, key] { verifications_.erase(key); });
        queue_.pop_front();
        if (!queue_.empty()) {
          read_next_files();
        }
      });
}

}  // namespace tickwire
