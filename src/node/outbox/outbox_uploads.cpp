// Reads an entry's files, and uploads the pages that the store lacks.
#include <algorithm>

#include "node/outbox/outbox.h"

namespace tickwire {
namespace {

constexpr std::size_t kMaxTransferCount = 4;
constexpr std::size_t kMaxUploadBatchCount = 2;
constexpr std::size_t kMinUploadBytes = 4096;  // For each copy of a batch.
// The last copy of a batch can exceed this by one event.
constexpr std::size_t kMaxBatchBytes = kMaxUploadBytes / 8 * 7;
// A batch keeps its locks and its connection for this long, so its size adapts to the link.
constexpr Duration kTargetUploadTime = 1s;

using PageList = Result<std::vector<UploadPage>>;

// Reads the pages of the first copies, until they have about `byte_count` bytes.
std::vector<PageList> read_page_lists(const FileSystem& files,
                                      std::span<const std::pair<CopySource, EventSequence>> copies,
                                      std::size_t byte_count) {
  std::vector<PageList> lists;
  for (const auto& [source, first_event] : copies) {
    const PageList& pages =
        lists.emplace_back(read_upload_pages(files, source, first_event, byte_count));
    std::size_t used_bytes = source.copy.result.size();
    for (const UploadPage& page :
         pages.is_ok() ? std::span(*pages) : std::span<const UploadPage>()) {
      used_bytes += page.events.size();
    }
    if (used_bytes + kMinUploadBytes > byte_count) {
      break;
    }
    byte_count -= used_bytes;
  }
  return lists;
}

// Removes the files of those `sources` whose ticks the store has as saved, and passes them on.
void remove_stored_files(ServiceContext& context, const std::vector<CopySource>& sources,
                         const Callback<std::vector<OutboxFile>>& callback) {
  const auto remove_files = [sources](const StoredResult& result, ArchiveStore& store) {
    std::vector<OutboxFile> files;
    for (const auto& [file, copy] : sources) {
      // The events of tick 0 are saved with tick 1.
      if (result.has_copy && result.missing_events.empty() &&
          result.event_count >= copy.event_count &&
          std::max<Tick>(copy.position.tick, 1) <= std::min(result.saved_tick, result.last_tick) &&
          store.get_files().remove_file(file.get_name()).is_ok()) {
        files.push_back(file);
      }
    }
    return files;
  };
  const OutboxFile& file = sources.front().file;
  context.store.submit(
      StoreGetMatch{file.match_id, file.incarnation},
      [&context, remove_files, callback](const Result<MatchLookup>& lookup) {
        context.archive.submit(
            std::bind_front(remove_files, lookup.is_ok() ? lookup->result : StoredResult()),
            callback);
      });
}

}  // namespace

void Outbox::queue_transfer(std::function<void()> transfer) {
  transfers_.push_back(std::move(transfer));
  ++transfer_count_;
  finish_transfer();
}

void Outbox::finish_transfer() {
  if (--transfer_count_ < kMaxTransferCount && !transfers_.empty()) {
    ++transfer_count_;
    context_.scheduler.run_after(0s, std::move(transfers_.front()));
    transfers_.pop_front();
  }
}

void Outbox::read_content(Entry& entry, const std::shared_ptr<std::optional<JournalScan>>& scan) {
  context_.archive.submit(
      [files = entry.files, scan](ArchiveStore& store) {
        return read_outbox_content(store, files, *scan);
      },
      [this, &entry, scan, version = entry.version](std::optional<OutboxContent> content) {
        finish_transfer();
        if (!content) {
          queue_transfer([this, &entry, scan] { read_content(entry, scan); });
          return;
        }
        for (const std::string& error : std::exchange(content->errors, {})) {
          report_event(NodeEventKind::kArchiveError, entry.record.match_id, error);
        }
        const std::vector<CopySource> covered_sources =
            take_covered_sources(entry.record.config, *content);
        if (entry.version == version) {
          entry.content = std::move(content);
        }
        if (covered_sources.empty()) {
          finish_step(entry, 0s);
          return;
        }
        remove_stored_files(context_, covered_sources,
                            [this, &entry](const std::vector<OutboxFile>& files) {
                              for (const OutboxFile& file : files) {
                                file_count_ -= std::erase(entry.files, file);
                                entry.replicas.erase(file.replica_id);
                              }
                              finish_step(entry, 0s);
                            });
      });
}

void Outbox::upload_pages(Entry& entry, const CopySource& source, EventSequence first_event) {
  pending_uploads_.push_back({&entry, source, first_event});
  // The other receipts of the same response join the batch.
  context_.scheduler.run_after(0s, [this] { start_uploads(); });
}

void Outbox::start_uploads() {
  if (upload_batch_count_ == kMaxUploadBatchCount || pending_uploads_.empty()) {
    return;
  }
  ++upload_batch_count_;
  // All replicas have a backlog after an outage. This order gives each node other results to send.
  std::ranges::stable_partition(pending_uploads_, [](const PendingUpload& upload) {
    return upload.source.copy.replica_id == upload.entry->record.config.primary.id;
  });
  const std::size_t max_count = std::min(upload_bytes_ / kMinUploadBytes, kMaxReportsPerRequest);
  std::vector<PendingUpload> batch;
  std::vector<std::pair<CopySource, EventSequence>> copies;
  do {
    copies.emplace_back(pending_uploads_.front().source, pending_uploads_.front().first_event);
    batch.push_back(std::move(pending_uploads_.front()));
    pending_uploads_.pop_front();
  } while (!pending_uploads_.empty() && batch.size() < max_count && !batch.front().is_isolated &&
           !pending_uploads_.front().is_isolated);
  context_.archive.submit(
      [copies = std::move(copies), byte_count = upload_bytes_](ArchiveStore& store) {
        return read_page_lists(store.get_files(), copies, byte_count);
      },
      [this, batch = std::move(batch)](std::vector<PageList> page_lists) {
        send_uploads(batch, std::move(page_lists));
        start_uploads();
      });
}

void Outbox::send_uploads(std::vector<PendingUpload> batch, std::vector<PageList> page_lists) {
  for (; batch.size() > page_lists.size(); batch.pop_back()) {
    pending_uploads_.push_front(std::move(batch.back()));
  }
  StoreUploadCopies request;
  std::vector<PendingUpload> sent_batch;
  for (std::size_t index = 0; index < batch.size(); ++index) {
    PendingUpload& upload = batch[index];
    if (!page_lists[index].is_ok()) {
      report_event(NodeEventKind::kArchiveError, upload.source.file.match_id,
                   page_lists[index].get_status().get_message());
      upload.entry->content.reset();
      finish_step(*upload.entry, kStoreRetryDelay);
      continue;
    }
    MatchReport report = make_report(*upload.entry);
    report.copies = {upload.source.copy};
    request.uploads.push_back(
        {std::move(report), upload.first_event, *std::move(page_lists[index])});
    sent_batch.push_back(std::move(upload));
  }
  if (sent_batch.empty()) {
    --upload_batch_count_;
    return;
  }
  context_.store.submit(std::move(request),
                        std::bind_front(&Outbox::handle_upload_receipts, this,
                                        std::move(sent_batch), context_.get_now()));
}

void Outbox::handle_upload_receipts(const std::vector<PendingUpload>& batch, TimePoint start_time,
                                    const Result<std::vector<MatchReceipt>>& receipts) {
  --upload_batch_count_;
  const Duration retry_delay = handle_store_status(receipts.get_status());
  const Duration elapsed_time = context_.get_now() - start_time;
  if (receipts.get_status().get_code() == StatusCode::kUnavailable ||
      elapsed_time > 2 * kTargetUploadTime) {
    upload_bytes_ = std::max(upload_bytes_ / 2, kMinUploadBytes);
  } else if (elapsed_time < kTargetUploadTime) {
    upload_bytes_ = std::min(upload_bytes_ + upload_bytes_ / 8, kMaxBatchBytes);
  }
  for (std::size_t index = 0; index < batch.size(); ++index) {
    const auto& [entry, source, first_event, is_isolated] = batch[index];
    if (retry_delay > 0s && batch.size() > 1) {
      pending_uploads_.push_back({entry, source, first_event, /*is_isolated=*/true});
      continue;
    }
    if (receipts.is_ok()) {
      last_upload_time_ = context_.get_now();
      entry->deletion_time = kNever;
      if (const std::optional<EventSequence> next = (*receipts)[index].next_events.front()) {
        // The store counts only finished copies, so one that others have crowded out of its batch
        // continues at once. Large ones take turns.
        pending_uploads_.insert(index > 0 ? pending_uploads_.begin() : pending_uploads_.end(),
                                {entry, source, *next});
        continue;
      }
      report_event(NodeEventKind::kResultUploaded, source.file.match_id, source.file.get_name());
    }
    finish_step(*entry, retry_delay);
  }
  start_uploads();
}

}  // namespace tickwire
