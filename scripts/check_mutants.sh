#!/usr/bin/env bash
# Removes one safety rule of docs/replication.md at a time from the sources, and expects a test to
# fail. Edits the working tree and restores it. $1 is a configured build directory, and $2 a regular
# expression that selects mutants by name. The output of each stays in $1/mutants/.
set -euo pipefail
cd "$(dirname "$0")/.."
build_directory=${1:?usage: scripts/check_mutants.sh BUILD_DIRECTORY [NAME_PATTERN]}
name_pattern=${2:-.}
output_directory=$build_directory/mutants
mkdir -p "$output_directory"
mutated_file=
exit_status=0

restore_file() {
  [[ -z $mutated_file ]] || cp "$output_directory/original" "$mutated_file"
  mutated_file=
}
trap restore_file EXIT

build_tests() { cmake --build "$build_directory" --target "$test_binary"; }
run_tests() {
  timeout 600 "$build_directory/bin/$test_binary" --gtest_fail_fast --gtest_filter="$test_filter"
}

# Sets the binary and the filter for the following mutants.
select_tests() { test_binary=$1 test_filter=$2 are_tests_verified=false; }

# The arguments are the name, the file, a text that occurs once in it, and the replacement.
check_mutant() {
  local name=$1 file=src/$2 original_text=$3 mutated_text=$4 content
  local log=$output_directory/$name.log
  [[ $name =~ $name_pattern ]] || return 0
  if ! $are_tests_verified && ! { build_tests && run_tests; } >"$log" 2>&1; then
    echo "$test_binary fails without a mutation; see $log" >&2
    exit 2
  fi
  are_tests_verified=true
  content=$(<"$file")
  if [[ $content != *"$original_text"* || $content == *"$original_text"*"$original_text"* ]]; then
    echo "INVALID $name: $file must contain \"$original_text\" exactly once"
    exit_status=1
    return
  fi
  cp "$file" "$output_directory/original"
  mutated_file=$file
  printf '%s\n' "${content/"$original_text"/"$mutated_text"}" >"$file"
  local test_status=0
  if ! build_tests >"$log" 2>&1; then
    echo "INVALID $name: it does not compile; see $log"
    exit_status=1
  elif run_tests >"$log" 2>&1 || { test_status=$? && ((test_status == 124)); }; then
    echo "SURVIVED $name (exit status $test_status)"
    exit_status=1
  else
    echo "killed $name: $(awk '/^\[ RUN/ { name = $4 } /^\[  FAILED/ { exit } END { print name }' "$log")"
  fi
  restore_file
}

voter=replication/consensus/voter.cpp
proposer=replication/consensus/proposer.cpp
channel=replication/consensus/config_channel.cpp
monitor=replication/consensus/voter_monitor.cpp
table=node/voting/voter_table.cpp

select_tests replication_test '*'
check_mutant P2_revision $voter 'request.revision != record_.revision ||' ''
check_mutant P2_clear_ballots $voter 'accepted_value_.reset();' ''
check_mutant P3_prepare $voter $'PrepareRequest& request) {\n  if (' 'PrepareRequest& request) { if (false && '
check_mutant P3_accept $voter $'AcceptRequest& request) {\n  if (' 'AcceptRequest& request) { if (false && '
check_mutant P3_accept_promises $voter 'accepted_ballot_ = promised_ballot_ = request' 'accepted_ballot_ = request'
check_mutant P4_unique_ballot $proposer '+ 1, voter_.get_id()}' '+ 1, 1}'
check_mutant P4_own_voter_first $proposer 'voter_.handle_accept({ballot_, value_})' 'AcceptedReply{ballot_}'
check_mutant P4_reply_revision $proposer 'message.revision == voter_.get_record().revision' 'true'
check_mutant P4_promise_ballot $proposer ' && promise->ballot == ballot_' ''
check_mutant P4_promise_phase $proposer 'phase_ == Phase::kPrepare && promise' 'promise'
check_mutant P4_accepted_ballot $proposer ' && accepted->ballot == ballot_' ' && accepted'
check_mutant P5_adopt_value $proposer 'value_ = *promise->accepted_value;' ''
check_mutant P5_highest_value $proposer ' && promise->accepted_ballot > value_ballot_' ''
check_mutant P6_quorum $proposer 'return monitor_.has_quorum(' 'return replied_ids_.size() >= 2 || monitor_.has_quorum('
check_mutant P7_proof $monitor 'peer.is_proven_gone |= ' 'peer.is_proven_gone = true; peer.is_gone |= '
check_mutant P8_primary $proposer 'voter.get_record().config.primary.id == voter.get_id() &&' ''
check_mutant P9_quorum $channel 'return monitor_.has_quorum(' 'return voter_.get_accepted_ballot() == request->ballot || monitor_.has_quorum('
check_mutant P9_same_ballot $channel 'peer.status->accepted_request->ballot == request->ballot' 'true'
check_mutant P9_revision $channel 'message.revision != revision_' 'false'
check_mutant quorum_read $monitor ' && !peer.status->has_accepted_value' ''
check_mutant D1_joint_ack replication/watermarks.cpp 'if (!next_standbys.empty())' 'if (false)'
check_mutant D1_listed_ack replication/watermarks.cpp 'std::min(replicated_tick, get_acknowledged' 'std::max(Tick{0}, get_acknowledged'
check_mutant D2_refuse_frames replication/standby.cpp 'is_from_primary && !state_.is_sealed()' 'is_from_primary'
check_mutant D2_seal_peer replication/standby.cpp $'if (query.is_seal) {\n    state_.seal(state_.config.term);\n  }\n  const FrameLog& log = state_.log;\n  TakeoverReply reply{.has_lost_primary = has_lost_primary(now),\n                      .is_sealed = state_.is_sealed(),' \
  'const FrameLog& log = state_.log; TakeoverReply reply{.has_lost_primary = has_lost_primary(now), .is_sealed = query.is_seal,'
check_mutant D2_longest_log replication/takeover.cpp 'peer_ ? peer_->log->last_position.tick : 0' 'Tick{0}'
check_mutant D2_same_revision replication/role_machine.cpp ' && message.revision == state_.revision' ''
check_mutant D2_min_tick replication/takeover.cpp '!state_.is_diverged && get_longest_tick() >= state_.config.min_tick' '!state_.is_diverged'
check_mutant D3_stop_ticks replication/handover.cpp 'proposal->primary.id != state_.get_id()' 'false'
check_mutant D4_all_acks replication/watermarks.cpp 'std::min(lowest_tick, highest_tick)' 'std::max(lowest_tick, highest_tick)'
check_mutant D4_only_tolerance_2 replication/takeover.cpp '!state_.requires_all_standbys() || ' ''
check_mutant O1_no_ballot $voter 'record_.revision || record_.config.is_final()) {' 'record_.revision) {'
check_mutant O1_no_successor $voter 'record_.config.is_final() || is_stopped_) {' 'is_stopped_) {'
check_mutant O2_link replication/replica_state.cpp 'if (channel.is_linked())' 'if (true)'
check_mutant O2_first_revision $voter ' && listed_revisions_.first <= linked_revision_' ''
check_mutant O2_last_revision $voter 'std::min(durable_revision_, listed_revisions_.last + 1)' 'durable_revision_'
check_mutant O2_fsync $voter 'std::min(durable_revision_, listed' 'std::min(record_.revision, listed'
check_mutant O3_fsync $voter '|| publishable_revision_ >= record_.revision' '|| true'
check_mutant L8_stop_play replication/primary.cpp 'return silent_count > 0 &&' 'return false && silent_count > 0 &&'
check_mutant L8_requested_abort replication/takeover.cpp ' && has_play_stopped(primary, now)' ''
check_mutant O3_listed_voter $voter 'publishable_revision_ < revision' 'false'
check_mutant O5_frozen_record $voter 'record_.config.is_final() || is_stopped_) {' 'record_.config.is_final()) {'
check_mutant O5_no_votes $voter '  if (is_stopped_ || (is_restored_' '  if ((is_restored_'

select_tests node_test 'OutcomeRecoveryTest.*:VoterIdRangeTest.*:VoterTableTest.*'
check_mutant P1_new_id node/voting/voter_id_range.cpp 'key + ++used_count * kIdStride' 'key + kIdStride'
check_mutant P1_restored_voter $voter ' || (is_restored_ && is_request(message.body))' ''
check_mutant O2_restored_link $voter 'listed_revisions_ = listed_revisions;' 'listed_revisions_ = {1, listed_revisions.last};'
check_mutant O3_recovered_end $table $'if (!record.is_final()) {\n    publish' 'if (true) { publish'
check_mutant O3_published_entry $table $' &&\n      voter->is_publishable()' ''
check_mutant O3_abort_fsync $voter '!record_.config.is_final() || publishable' 'record_.config.phase != MatchPhase::kEnded || publishable'
check_mutant O4_store_outcome node/voting/outcome_recovery.cpp 'const auto stored =' 'recover_match(aborted, [](const QuorumProbe&) {}); const auto stored ='
check_mutant O4_all_entries node/voting/outcome_recovery.cpp ' && probe.has_all_entries()' ''
check_mutant O4_all_reports node/voting/outcome_recovery.cpp 'has_all_reports = false;' ''
check_mutant O4_later_record node/voting/outcome_recovery.cpp 'newest = record;' ''
check_mutant O5_stop $table $'if (entry.voter) {\n    entry.voter->stop(' 'if (false) { entry.voter->stop('
check_mutant O5_durable_stop $table '!std::exchange(entry.stored.is_stopped, true)' 'false'
check_mutant O5_stopped_entry $table '!stored.is_stopped && ' ''
check_mutant O5_fsync $table $'if (entry.undurable_write_count == 0) {\n    respond' 'if (true) { respond'
check_mutant O7_report $table 'is_unused_id(earlier_id_ranges_, id)' 'false'
check_mutant O7_unused_id $table 'is_unused_id(earlier_id_ranges_, id)' 'true'
check_mutant O7_count_before_deletion $table $'used_count) {\n        write_id_range(id_range_);' 'used_count) {'
check_mutant O7_count_recovered_ids $table 'range->mark_used(voter_id);' 'range->mark_used(0 * voter_id);'
exit "$exit_status"
