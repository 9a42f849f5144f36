#pragma once

#include <cstddef>

namespace tickwire {

// Returns the probability that more than `parity_count` of all shards are lost.
[[nodiscard]] double compute_failure_rate(std::size_t data_count, std::size_t parity_count,
                                          double loss_rate);

// Returns the fewest parity shards with which a snapshot of `data_count` shards is about as likely
// to arrive as a single datagram. `shard_loss_rate` excludes outages, against which parity is
// useless because they take all shards together.
[[nodiscard]] std::size_t choose_parity_count(std::size_t data_count, double shard_loss_rate);

}  // namespace tickwire
