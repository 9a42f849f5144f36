// Copies the outbox files of a draining node, whose last events no other disk has.
#pragma once

#include <deque>

#include "journal/archive_store.h"
#include "node/outbox/outbox_messages.h"
#include "node/services/service_context.h"

namespace tickwire {

// Answers `request` from `files`. Blocks in the file system.
ReadOutboxFileRequest::Response read_outbox_file_part(const FileSystem& files,
                                                      const ReadOutboxFileRequest& request);

// Fetches one file at a time. A failed fetch leaves no file, and is not repeated.
class CopyFetcher {
 public:
  // `handle_file` gets each file once it is verified and durable.
  CopyFetcher(ServiceContext& context, Callback<const OutboxFile&> handle_file)
      : context_(context), handle_file_(std::move(handle_file)) {}

  // Does nothing if `file` is already queued. `holder` is a control plane.
  void fetch_file(const WorkerEndpoint& holder, const OutboxFile& file);

 private:
  struct Fetch {
    WorkerEndpoint holder;
    OutboxFile file;
    std::uint64_t offset = 0;
    // Only the archive thread uses its value.
    std::shared_ptr<std::optional<ScratchFile>> scratch_file =
        std::make_shared<std::optional<ScratchFile>>();
  };

  void request_part();
  void write_part(std::optional<Bytes> part);

  ServiceContext& context_;
  Callback<const OutboxFile&> handle_file_;
  std::deque<Fetch> queue_;  // The first one is in progress.
};

}  // namespace tickwire
