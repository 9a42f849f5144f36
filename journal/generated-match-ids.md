# Verifying a generated match id

A match with a generated id has no row until reconciliation writes one, so a missing row must not give `not_found` for
it. A mistyped id, or one of another cluster, must. Nothing here was measured.

| Option | Verdict |
| --- | --- |
| A MAC under a cluster key | Fails once a rotation removes the key. |
| A permanent secret in the store | Lost with the store, which is when it is needed. |
| A permanent secret in the keyring | Every existing keyring needs a new line on all nodes at once. |
| A checksum with the cluster's name | Chosen. An id grants nothing, so a forged one only turns 404 into 503. Two clusters with one name accept each other's ids. |

The id contains its creation time, which is compared with the prune watermark. Each placement attempt draws a new id,
because a silent worker may still create the match of the previous attempt.
