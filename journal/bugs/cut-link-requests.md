# A node without a link to the primary answered 503 for a healthy match

**Found by** an independent, model-run test of the core.

**Symptom.** The link between two machines was cut, and the match played on. At the machine that could not reach the primary, every
token, events, command, kick and end request got 503 for as long as the cut lasted, while `/readyz` stayed 200.

**Cause.** `RequestRouter` called the primary only directly.

**Fix.** From 60 ms on, each retransmission of that call also goes through another member of the match. The relay is below the
deduplication of calls, so a command that arrives on both routes is applied once. A second call through a standby would not do: after
a timeout, the first may have been applied. A relayed command must repeat a recent time of the primary's clock, so a relay that was
paused cannot deliver it after the primary has forgotten the call. The direct call is unchanged, and a record of 0.3.0 gets no relay.

**Cost.** Such a request takes 60 ms longer, or 140 ms if the first relay is unreachable too, plus the round trips through the relay.

**What remains.** A node that reaches no member of the match answers 503. Reads of a finished match try each holder of a copy, and
use no relay either.

**Tests.** `CutLinkTest`, `RpcRelayTest`, and `CutLinkKnownIssueTest` for what remains.
