// Definitions for all models. A set of voters is a bit mask.

#define NONE 255
#define BIT(voter) (1 << (voter))
#define HAS(set, voter) (((set) >> (voter)) & 1)
#define COUNT(set) bit_counts[set]
#define GET_FIRST(set) COUNT(((set) & -(set)) - 1)
#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define MIN(a, b) ((a) < (b) -> (a) : (b))

hidden byte bit_counts[64] = {
  0, 1, 1, 2, 1, 2, 2, 3, 1, 2, 2, 3, 2, 3, 3, 4, 1, 2, 2, 3, 2, 3, 3, 4, 2, 3, 3, 4, 3, 4, 4, 5,
  1, 2, 2, 3, 2, 3, 3, 4, 2, 3, 3, 4, 3, 4, 4, 5, 2, 3, 3, 4, 3, 4, 4, 5, 3, 4, 4, 5, 4, 5, 5, 6 };

// Spin prints the expression of a failed assertion, so the invariant's name is part of it.
hidden byte agreement, quorum_read, released_tick, standby_prefix, single_outcome, durable_outcome,
    reports_possible;
#define CHECK(invariant, condition) invariant = ((condition) != 0); assert(invariant)
