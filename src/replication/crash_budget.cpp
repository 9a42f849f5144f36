#include "replication/crash_budget.h"

#include <algorithm>

#include "common/error.h"

namespace tickwire::replication {
namespace {

// One crash can be the fault of its node, such as a damaged level file.
constexpr int kMaxCrashCount = 2;
// The loss of a zone can take both spares of a healthy match.
constexpr int kMaxSuspectCount = 3;
// Unrelated failures must not leave a match without spares for the rest of its life.
constexpr Duration kSuspectLifetime = 5min;

}  // namespace

bool CrashBudget::record_crash(ReplicaId id) {
  const bool is_new = crashed_ids_.insert(id).second;
  set_crash_count(crash_count_ + (is_new ? 1 : 0));
  return is_new;
}

void CrashBudget::set_crash_count(int crash_count) {
  crash_count_ = std::clamp(crash_count, 0, kMaxCrashCount);
}

void CrashBudget::record_successful_start() {
  suspects_.clear();
  exited_ids_.clear();
  crash_count_ = is_exhausted() ? crash_count_ : 0;
}

void CrashBudget::add_suspect(const ReplicaEndpoint& replica, TimePoint now) {
  suspects_.push_back({replica, now + kSuspectLifetime});
}

void CrashBudget::record_exit(ReplicaId id) {
  if (!crashed_ids_.contains(id)) {
    exited_ids_.insert(id);
  }
}

Status CrashBudget::check_confirmed_losses() const {
  const auto loss_count = crash_count_ + std::ssize(exited_ids_);
  if (!is_exhausted() && loss_count < kMaxSuspectCount) {
    return {};
  }
  return make_error(StatusCode::kInternal, "the game crashed {} nodes in create_match or restore",
                    loss_count);
}

void CrashBudget::remove_suspect(ReplicaId id) {
  std::erase_if(suspects_, [&](const Suspect& suspect) { return suspect.endpoint.id == id; });
}

void CrashBudget::remove_expired_suspects(TimePoint now) {
  std::erase_if(suspects_, [&](const Suspect& suspect) { return now >= suspect.expiry_time; });
}

bool CrashBudget::is_exhausted() const { return crash_count_ >= kMaxCrashCount; }

Status CrashBudget::check_placement(int starting_count, int lost_count) const {
  if (is_exhausted()) {
    return make_error(StatusCode::kInternal, "the game crashed {} nodes in create_match or restore",
                      crash_count_);
  }
  const auto unconfirmed_count = std::ssize(suspects_) + starting_count;
  if (unconfirmed_count >= kMaxSuspectCount ||
      (crash_count_ > 0 && crash_count_ + starting_count - lost_count >= kMaxCrashCount)) {
    return make_error(StatusCode::kUnavailable,
                      "{} nodes have crashed or not answered in create_match or restore",
                      crash_count_ + unconfirmed_count);
  }
  return {};
}

}  // namespace tickwire::replication
