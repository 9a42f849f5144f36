#include "node/outbox/copy_fetcher.h"

#include <algorithm>

#include "common/error.h"

namespace tickwire {
namespace {

constexpr Duration kCallTimeout = 2s;
constexpr std::size_t kPartBytes = kMaxHistoryBatchBytes;  // Only the last part is shorter.
// The ids of other scratch files are 0, or derive from random replica ids.
constexpr std::uint64_t kScratchFileId = 1;

Status append_part(ArchiveStore& store, ScratchFile& file, ByteSpan part, const std::string& name) {
  TICKWIRE_RETURN_IF_ERROR(file.append(part));
  if (part.size() == kPartBytes) {
    return {};
  }
  TICKWIRE_RETURN_IF_ERROR(file.sync());
  TICKWIRE_RETURN_IF_ERROR(verify_archive(store.get_files(), file.get_name()));
  return store.install_file(file, name);
}

}  // namespace

ReadOutboxFileRequest::Response read_outbox_file_part(const FileSystem& files,
                                                      const ReadOutboxFileRequest& request) {
  Bytes part;
  const bool is_read = parse_outbox_name(request.file_name) &&
                       files.read_file(request.file_name, request.offset, kPartBytes, part).is_ok();
  return is_read ? std::optional(std::move(part)) : std::nullopt;
}

void CopyFetcher::fetch_file(const WorkerEndpoint& holder, const OutboxFile& file) {
  if (std::ranges::count(queue_, file, &Fetch::file) == 0) {
    queue_.push_back({holder, file});
    if (queue_.size() == 1) {
      request_part();
    }
  }
}

void CopyFetcher::request_part() {
  const Fetch& fetch = queue_.front();
  context_.rpc.call(fetch.holder, ReadOutboxFileRequest{fetch.file.get_name(), fetch.offset},
                    {kCallTimeout}, [this](const Result<std::optional<Bytes>>& part) {
                      write_part(part.is_ok() ? *part : std::nullopt);
                    });
}

void CopyFetcher::write_part(std::optional<Bytes> part) {
  Fetch& fetch = queue_.front();
  const bool is_last = !part || part->size() != kPartBytes;
  fetch.offset += kPartBytes;
  context_.archive.submit(
      [is_last, part = std::move(part), scratch_file = fetch.scratch_file,
       name = fetch.file.get_name()](ArchiveStore& store) {
        ScratchFile& file = *scratch_file
                                ? **scratch_file
                                : scratch_file->emplace(store.make_scratch_file(kScratchFileId));
        const bool is_written = part && append_part(store, file, *part, name).is_ok();
        if (is_last || !is_written) {
          file.remove();
        }
        return is_written;
      },
      [this, is_last](bool is_written) {
        if (is_last && is_written) {
          handle_file_(queue_.front().file);
        }
        if (is_last || !is_written) {
          queue_.pop_front();
        }
        if (!queue_.empty()) {
          request_part();
        }
      });
}

}  // namespace tickwire
