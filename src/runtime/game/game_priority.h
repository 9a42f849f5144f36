// The scheduling priority of a game's threads, relative to its worker's.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <set>

namespace tickwire {

// Of the calling thread.
[[nodiscard]] int get_own_nice_value();

// Both give a thread about a tenth of a core that it shares with one worker. SCHED_IDLE would give
// it 0.3%; see journal/level-loads.md. A load's share halves with each of the worker's
// `earlier_request_count` unanswered requests, down to 1.4%, so that a burst of loads leaves most
// of the core to the ticks. The two values differ, so that the end of a tick raises no load.
[[nodiscard]] int get_load_nice_value(int normal_value, std::uint32_t earlier_request_count);
[[nodiscard]] int get_late_tick_nice_value(int normal_value);

// Also lets the thread preempt no other when it wakes up. Returns false on failure.
bool lower_thread_priority(pid_t thread_id, int nice_value);

// Gives `normal_value` to each thread of the process `pid` that has got `low_value` from
// `lower_thread_priority`, or has inherited that, except to `excluded_thread_ids`. The nice value
// changes only with CAP_SYS_NICE or RLIMIT_NICE.
void restore_priorities(pid_t pid, int low_value, int normal_value,
                        const std::set<pid_t>& excluded_thread_ids = {});

// Returns whether `restore_priorities` can change a nice value.
[[nodiscard]] bool can_restore_thread_priority();

}  // namespace tickwire
