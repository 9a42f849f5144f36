// Decides when the store, the backend or other nodes have all that a stopping node's disk has.
#include "node/outbox/outbox.h"

namespace tickwire {
namespace {

// For each full batch of the results that a drain waits for.
constexpr Duration kAcknowledgementPollInterval = 1s;

}  // namespace

void Outbox::start_drain() {
  is_draining_ = true;
  for (auto& [incarnation, entry] : entries_) {
    mark_changed(entry);
    schedule_report(entry, 0s);
  }
}

void Outbox::cancel_drain() {
  is_draining_ = false;
  offered_histories_.clear();
  unacknowledged_.clear_results();
}

bool Outbox::is_drained() const {
  return is_loaded_ && registry_.is_loaded() && get_pending_count() == 0 &&
         unacknowledged_.get_count() == 0;
}

std::size_t Outbox::get_pending_count() const {
  return pending_.empty() && is_draining_ && !event_types_.is_published()
             ? file_count_
             : pending_.size() + offered_histories_.size();
}

// No other node could take over from a standalone one, whose store is usually on the same disk.
void Outbox::track_acknowledgement(Entry& entry, const MatchReceipt& receipt) {
  if (!is_draining_ || context_.options.is_standalone || !receipt.has_final_record ||
      receipt.is_acknowledged || entry.files.empty() || context_.get_now() >= entry.deletion_time) {
    unacknowledged_.remove_result(entry.get_incarnation());
  } else if (unacknowledged_.add_result(entry.record.config, entry.content)) {
    const auto batch_count = static_cast<int>(unacknowledged_.get_count() / kMaxReportsPerRequest);
    schedule_report(entry, kAcknowledgementPollInterval * (1 + batch_count));
  }
}

void Outbox::verify_retained_result(const VerifyRetainedResultRequest& request,
                                    const Callback<bool>& respond) {
  const auto entry = entries_.find(request.incarnation);
  if (is_draining_ || entry == entries_.end() || entry->second.files.empty() ||
      !entry->second.record.is_final()) {
    respond(false);
    return;
  }
  verifier_.read_copies(
      entry->second.files, [this, request, respond,
                            record = entry->second.record.config](std::vector<ResultCopy> copies) {
        const MergedCopies own = merge_copies(record, copies);
        copies.insert(copies.end(), request.copies.begin(), request.copies.end());
        const bool is_retained =
            !own.result.may_lack_events || (own.result.has_copy && !request.copies.empty() &&
                                            own.has_content_of(merge_copies(record, copies)));
        if (!is_retained) {
          fetch_missing_files(request);
        }
        respond(is_retained);
      });
}

void Outbox::fetch_missing_files(const VerifyRetainedResultRequest& request) {
  const auto entry = entries_.find(request.incarnation);
  for (const std::string& name : request.file_names) {
    const std::optional<OutboxFile> file = parse_outbox_name(name);
    if (file && entry != entries_.end() && std::ranges::count(entry->second.files, *file) == 0) {
      fetcher_.fetch_file(request.holder, *file);
    }
  }
}

}  // namespace tickwire
