// The scheduling priority of a game's threads, relative to its worker's.
#pragma once

#include <sys/types.h>

#include <cstdint>

namespace tickwire {

// Gives the thread about a tenth of a core that it shares with one worker, and lets it preempt no
// thread when it wakes up. SCHED_IDLE would give it 0.3%; see journal/level-loads.md. The share
// halves with each of the worker's `earlier_request_count` unanswered requests, down to 1.4%, so
// that a burst of loads leaves most of the core to the ticks. Returns false on failure.
bool lower_thread_priority(pid_t thread_id, std::uint32_t earlier_request_count);

// Gives the thread the priority of the calling thread. Needs CAP_SYS_NICE or RLIMIT_NICE.
bool restore_thread_priority(pid_t thread_id);

// Returns whether `restore_thread_priority` is permitted.
[[nodiscard]] bool can_restore_thread_priority();

}  // namespace tickwire
