// Keeps an entry's files for the retention, and then deletes them.
#include <algorithm>
#include <ranges>

#include "node/outbox/outbox.h"

namespace tickwire {
namespace {

// A retained file is needed only after a restore of the store, when its log may be gone.
constexpr Duration kVerificationInterval = 1h;

}  // namespace

// The voters stay too, because a restore of the store can bring back a row without an outcome.
void Outbox::keep_files(Entry& entry, bool is_pruned) {
  unconfirmed_.erase(entry.get_incarnation());
  pending_.insert(entry.get_incarnation());
  if (is_pruned) {
    registry_.hide_match(entry.get_incarnation());
  }
  if (is_pruned && !std::exchange(entry.was_pruned, true)) {
    report_event(NodeEventKind::kArchiveError, entry.record.match_id,
                 fmt::format("{} is older than the store's prune watermark, and was never "
                             "confirmed; the node keeps it, and does not upload it",
                             entry.files.front().get_name()));
  }
  finish_step(entry, advance_report_interval(entry));
}

// The voters' journal entries keep the final record until the outcome file does.
void Outbox::retain_files(Entry& entry, bool may_delete) {
  const TimePoint now = context_.get_now();
  if ((entry.files.empty() && entry.replicas.empty()) ||
      (may_delete && now >= entry.deletion_time)) {
    registry_.release_match(entry.get_incarnation());
    delete_files(entry);
    return;
  }
  // The file of a closing replica would restart the retention, which costs another outcome file.
  if (entry.report_interval == 0s && !entry.list_replicas_without_file(false).empty()) {
    finish_step(entry, kLiveReportInterval + advance_report_interval(entry));
    return;
  }
  const Duration retention = context_.options.outbox_retention;
  if (entry.deletion_time == kNever) {
    entry.deletion_time = now + retention;
    entry.has_outcome_file = false;
    mark_newest(entry);
  }
  entry.verification_time = std::min(entry.verification_time, now + kVerificationInterval);
  if (now >= entry.verification_time) {
    entry.verification_time = kNever;
    entry.content.reset();
    entry.needs_content = !entry.files.empty();
  }
  const auto finish = [this, &entry](const Status& status) {
    entry.has_outcome_file = status.is_ok();
    if (status.is_ok()) {
      registry_.release_match(entry.get_incarnation());
    }
    finish_step(entry, advance_report_interval(entry));
  };
  if (entry.has_outcome_file) {
    finish({});
    return;
  }
  OutcomeFile outcome{entry.record,
                      context_.io.get_wall_time() + (entry.deletion_time - now) - retention};
  std::ranges::copy(std::views::keys(entry.replicas), std::back_inserter(outcome.replica_ids));
  context_.archive.submit(
      [outcome](ArchiveStore& store) { return write_outcome_file(store, outcome); }, finish);
}

void Outbox::delete_files(Entry& entry) {
  entry.is_being_deleted = true;
  std::vector<AcknowledgedVersion> versions;
  for (auto& [version, has_file] : entry.acknowledgements) {
    versions.push_back(version);
    has_file = false;
  }
  context_.archive.submit(
      [files = entry.files, incarnation = entry.get_incarnation(), versions](ArchiveStore& store) {
        return remove_outbox_files(store.get_files(), incarnation, files, versions);
      },
      [this, &entry, files = entry.files](const Status& status) {
        entry.is_being_deleted = false;
        if (!status.is_ok()) {
          report_event(NodeEventKind::kArchiveError, entry.record.match_id, status.get_message());
          finish_step(entry, advance_report_interval(entry));
          return;
        }
        for (const OutboxFile& file : files) {
          file_count_ -= std::erase(entry.files, file);
          report_event(NodeEventKind::kResultDeleted, file.match_id, file.get_name());
        }
        if (entry.report_time == kNever) {
          entries_.erase(entry.get_incarnation());
        } else {
          entry.deletion_time = kNever;
          finish_step(entry, 0s);
        }
      });
}

}  // namespace tickwire
