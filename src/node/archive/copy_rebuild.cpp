#include "node/archive/copy_rebuild.h"

#include <algorithm>

#include "journal/archive_store.h"
#include "journal/corrupt_copy_export.h"
#include "node/archive/archive_calls.h"
#include "replication/store/stored_config.h"

namespace tickwire {
namespace {

// Returns the copies on other nodes that have all events of those that `config` lists on `node`.
std::vector<ArchiveCopy> list_replacements(const MatchConfig& config, const std::string& node) {
  std::vector<ArchiveCopy> copies = config.archive_copies;
  std::erase_if(copies, [&](const ArchiveCopy& copy) {
    return copy.worker.node == node ||
           std::ranges::any_of(config.archive_copies, [&](const ArchiveCopy& own) {
             return own.worker.node == node && !copy.get_range().contains(own.get_range());
           });
  });
  return copies;
}

// The scan of the journal blocks the archive thread, so a transfer is preferred.
void rebuild_unless_held(WorkerContext& context, const std::string& match_id,
                         Incarnation incarnation, std::vector<ArchiveCopy> replacements,
                         int holder_count, const Callback<Result<bool>>& callback) {
  if (replacements.empty()) {
    context.archive.submit([match_id](ArchiveStore& store) { return store.rebuild_copy(match_id); },
                           [callback](const Status& status) {
                             // With kNotFound, a concurrent call has replaced the corrupt file.
                             status.is_ok() || status.get_code() == StatusCode::kNotFound
                                 ? callback(true)
                                 : callback(status);
                           });
    return;
  }
  const ArchiveCopy copy = replacements.back();
  replacements.pop_back();
  request_verified_copy_state(
      context.rpc, copy.worker, match_id, incarnation,
      [=, &context](const Result<CopyState>& state) {
        const bool is_held =
            holds_copy(state, copy.position) && state->first_event <= copy.first_event;
        if (const int remaining_count = holder_count - (is_held ? 1 : 0); remaining_count == 0) {
          callback(false);
        } else {
          rebuild_unless_held(context, match_id, incarnation, replacements, remaining_count,
                              callback);
        }
      });
}

// Only a copy's incarnation or creation time can show that its missing record has expired.
void rebuild_without_record(WorkerContext& context, const std::string& match_id,
                            const Callback<Result<bool>>& callback) {
  context.archive.submit(
      [match_id](ArchiveStore& store) {
        const Result<CorruptCopyExport> copy = store.get_lost_copy_cache().export_copy(match_id);
        return copy.is_ok() && copy->output.summary.identity.incarnation == 0 &&
               copy->output.summary.creation_time == WallTime();
      },
      [=, &context](bool may_be_expired) {
        if (may_be_expired) {
          callback(Status(StatusCode::kDataLoss,
                          "the match has no record, and the file has lost the creation time that "
                          "would show whether it was acknowledged"));
        } else {
          rebuild_unless_held(context, match_id, 0, {}, 1, callback);
        }
      });
}

void read_record(WorkerContext& context, const std::string& match_id, int holder_count,
                 const Callback<Result<bool>>& callback) {
  context.store.submit(
      {.key = get_match_key(match_id), .priority = StorePriority::kBackground},
      [=, &context](const StoreResponse& response, TimePoint) {
        const Result<StoredConfig> record = parse_stored_config(match_id, response);
        if (!response.is_answered) {
          callback(response.get_status());
        } else if (!record.is_ok() && context.options.is_standalone) {
          rebuild_unless_held(context, match_id, 0, {}, 1, callback);
        } else if (!record.is_ok()) {
          rebuild_without_record(context, match_id, callback);
        } else if (const MatchConfig& config = record->config;
                   config.is_result_acknowledged && context.options.is_standalone) {
          // Its next run would rebuild the copy, and not know of the acknowledgement. The rebuilt
          // copy is deleted like any other.
          rebuild_unless_held(
              context, match_id, 0, {}, 1, [callback](const Result<bool>& is_rebuilt) {
                callback(is_rebuilt.get_status().get_code() == StatusCode::kDataLoss ? false
                                                                                     : is_rebuilt);
              });
        } else if (config.is_result_acknowledged || config.phase == MatchPhase::kRunning) {
          callback(false);
        } else {
          rebuild_unless_held(context, match_id, config.incarnation,
                              list_replacements(config, context.options.endpoint.node),
                              holder_count, callback);
        }
      });
}

}  // namespace

void rebuild_only_copy(WorkerContext& context, const std::string& match_id, int holder_count,
                       const Callback<Result<bool>>& callback) {
  context.archive.submit(
      [match_id](ArchiveStore& store) {
        const bool has_copy = store.verify_copy(match_id).is_ok();
        const Result<ArchiveSummary> header = ArchiveReader::read_summary(
            store.get_files(), make_archive_name(match_id) + kCorruptSuffix);
        return std::pair(has_copy, header.get_status().get_code() != StatusCode::kNotFound);
      },
      [=, &context](const std::pair<bool, bool>& files) {
        // A transfer or an earlier call may have written a copy meanwhile.
        const auto [has_copy, has_corrupt_file] = files;
        has_copy || !has_corrupt_file ? callback(has_copy)
                                      : read_record(context, match_id, holder_count, callback);
      });
}

}  // namespace tickwire
