// Reads an entry's files, and uploads the pages that the store lacks.
#include <algorithm>

#include "node/outbox/outbox.h"

namespace tickwire {
namespace {

constexpr std::size_t kMaxTransferCount = 4;
constexpr std::size_t kMinUploadBytes = 4096;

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
        if (entry.version == version) {
          entry.content = std::move(content);
        }
        finish_step(entry, 0s);
      });
}

void Outbox::upload_pages(Entry& entry, const CopySource& source, EventSequence first_event) {
  const auto handle_response = [this, &entry, source, start_time = context_.get_now()](
                                   const Result<MatchReceipt>& receipt) {
    const Duration retry_delay = handle_store_status(receipt.get_status());
    // On a slow link, a smaller request finishes before its timeout.
    if (!receipt.is_ok()) {
      upload_bytes_ = std::max(upload_bytes_ / 2, kMinUploadBytes);
    } else if (context_.get_now() - start_time < kStoreResponseTimeout / 3) {
      upload_bytes_ = std::min(upload_bytes_ + upload_bytes_ / 8, kMaxUploadBytes / 2);
    }
    if (receipt.is_ok()) {
      last_upload_time_ = context_.get_now();
      entry.deletion_time = kNever;
      if (const std::optional<EventSequence> next = receipt->next_events.front()) {
        upload_pages(entry, source, *next);
        return;
      }
      report_event(NodeEventKind::kResultUploaded, source.file.match_id, source.file.get_name());
    }
    finish_transfer();
    finish_step(entry, retry_delay);
  };
  context_.archive.submit(
      [=, byte_count = upload_bytes_](ArchiveStore& store) {
        return read_upload_pages(store.get_files(), source, first_event, byte_count);
      },
      [=, this, &entry](Result<std::vector<UploadPage>> pages) {
        if (!pages.is_ok()) {
          report_event(NodeEventKind::kArchiveError, source.file.match_id,
                       pages.get_status().get_message());
          entry.content.reset();
          finish_transfer();
          finish_step(entry, kStoreRetryDelay);
          return;
        }
        MatchReport report = make_report(entry);
        report.copies = {source.copy};
        context_.store.submit(StoreUploadCopy{std::move(report), first_event, *std::move(pages)},
                              handle_response);
      });
}

}  // namespace tickwire
