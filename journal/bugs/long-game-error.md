# A long error message of the game aborted the node

**Found by** a model's review of the `check` calls and uncaught exceptions outside of `replication` and `node/replica`.

**Symptom.** `create_match` returned an error, or threw an exception, whose text exceeded 256 KiB, as one that quotes a
level file can. The node failed the check "message exceeds kMaxPeerMessageBytes".

**Cause.** The text became part of the response to the placement, without a limit.

**Fix.** `catch_game_exception`, through which these errors of the game pass, keeps their first 1,024 bytes. Dropping
oversized peer messages was rejected, because the caller would see a timeout instead of the cause.

**Cost.** None.

**Test.** `LongGameErrorTest.IsTruncatedAndFailsOnlyTheCreation`.

## The rest of the review

The review was by reading, and followed each checked value to its source.

| Checks | Result |
| --- | --- |
| The AF_XDP rings, and thread starts | Reachable. See [the send ring](xdp-send-ring.md) and [thread starts](thread-start.md). |
| `eventfd`, `timer_create`, libcurl's initialization | Reachable only while a node starts, before it hosts a match. Each message names the exhausted resource. Unchanged. |
| Ranges of the event log and the spool | Requests and acknowledgements are clamped first. A stored history is compared with its seed's first event when it is read. |
| A primary's term, a client's viewer index, an event's size, a token's addresses | The parser of the record, message or token refuses such values. |
| Other sizes of peer messages | Settings, results, event pages and chunks have limits of their own. |
| Exceptions of the JSON, Protocol Buffers and TOML parsers | Caught where the text is parsed. |
| The snapshot codec and the erasure code | Not traced again. Fuzzers cover their inputs. |
| Failed allocations | A node that is out of memory still ends, and its matches fail over. |
