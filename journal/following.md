# Following another player's view

A game could already copy a player's `Viewer` to a spectator. That failed in four ways: a rule that depends on the viewer's index
selected other objects, the client predicted the foreign avatar, a respawn left the copy stale, and owner-only fields such as
ammunition could not be shown.

| Where the choice is stored | Verdict |
| --- | --- |
| In the session, on the primary | Not built. A new primary could not rebuild the baselines, and replays would show another view. |
| A new member of `Viewer` | Not built. A `Viewer` is hashed and saved as six bytes, so checkpoints, state frames, snapshots, demos and the tick history would each have needed a second format. |
| In the index of a null avatar, above that of any object | Chosen. No format changes, and a follower has no avatar to predict. The cost is that a dead player cannot follow and keep its avatar, and that a view does not name the followed avatar. |

The rule is evaluated for the followed index, so in a game process all followers of one player cost one evaluation. Hidden fields are
off by default. The encoder visits each owned object once for its owner, and scans the owner column only for those followers who
share the owner's fields.

A seat is reused, so a leave resets its followers. Otherwise a dead player could have seen through an opponent who joined next.
