# Rosters, seat events and decoded events

A token reserved no seat, and events named players by seats that backfill reuses. These choices were made by reasoning; only the chosen
options were built.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Where a reservation lives | In a frame and the seat table, so it survives failovers | In the match's settings, which would serve only the creation |
| Who seals a roster's 128 tokens | The node that receives the request, once the frame is saved | The primary's tick thread |
| Which credential a creation with tokens needs | Both | The admin's alone, which could then impersonate players |
| How seats over time are saved | As events that no client receives, so seeds, uploads and the merging of copies cover them | A list in the state, which grows with the match's age and needs a path to the store of its own |
| Whether every match has those events | No, since an existing backend would meet unknown types | |
| Where another build's event fields come from | The store | A node of that build, which may be gone when the result is read |
| Whether a reader's read counts for an acknowledgement | No | Anti-cheat's read would let the payout service acknowledge events that it has not read. |

The first version gave no reservation to a player that had a seat. An independent check showed that a disconnected player then lost
its seat 30 s into its token's lifetime, and that a spectator's seat counted as a player's. A reservation now lasts until the player's
next join, and a seat counts once if it is both held and reserved.
