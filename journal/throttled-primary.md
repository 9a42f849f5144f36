# Replacing a throttled primary

This continues [peer-delay.md](peer-delay.md). All figures are simulated.

## Problem

A primary whose egress was limited missed the resume within 2 s in 10 of 400 random clusters, so the sweep throttled only standbys.
The sweep now limits a primary or a standby to between 40 and 4,000 bytes per tick and match, with any frame size and one or two standbys.
With that fault, or a delay, forced into 1,000 seeds and no other fault, 36 failed. Some stalled until the limit ended.

Every step of the replacement crossed the full link, and the traces showed five causes:

1. One replicated tick in 300 ms counted as progress, so a trickle of frames kept the standbys from taking over.
2. Rounds of probes were serial. Each lost one cost 150 ms, and slowness needs seven samples.
3. A worker that shared its matches with one other machine could not tell which was slow.
4. The offer of the primary was lost, and the handover gave up after 100 ms and resumed ticking, which refilled the link.
5. The primary re-elected itself 200 ms after each seal, which restarted the candidate's spare.

## Each change by itself

Seeds 1 to 4,000 give 1,847 with a throttled primary. With all of the following, 3 failed, and the mean view lag was 56.6 ms.
Each row leaves one change out. Counts under about 5 do not differ significantly.

| Left out | Failed | Mean view lag, ms | Outcome |
| --- | --- | --- | --- |
| Probing any worker when the matches have only one other machine | 19 | 60.6 | Kept |
| No re-election by a slow primary while the candidate has a spare | 13 | 60.8 | Kept |
| A stall is 300 ms lost against real time, with a backlog | 10 | 63.0 | Kept |
| Overlapping rounds of probes (measured with a first form of the stall rule) | 10 | 66.4 | Kept |
| An urgent handover waits until a takeover would have started | 8 | 60.4 | Kept |
| An unanswered offer of a slow machine counts as accepted | 7 | 59.0 | Kept |
| A slow machine does not wait for a short stall | 5 | 59.8 | Kept |
| A random first client in each burst of snapshots | 4 | 57.5 | Dropped |
| No redundant slices to a standby that is 100 ms behind | 4 | 56.0 | Dropped |
| Lost probes count without a measured queue | 3 | 57.1 | Dropped, and added later |
| The excess latency in units of at most 8 to 10 ms, not of the limit | 3 | 57.7 | Dropped, and added later |
| Clients' probes count while ticks are unreplicated | 2 | 56.6 | Added later, because it deletes a limit |
| At most two redundant copies of a frame | 1 | 56.9 | Dropped |

No change adds a constant. Changes without a gain of their own helped together: with all of them dropped, 6 seeds failed.
The two that were added later each took another set of 1,500 seeds from 3 failures to 1. Counting every lost probe costs 13 primary
changes in 2,500 seeds of the whole sweep, which has 3,362. Last, a primary that its clients do not hear may now hand over to a standby that is leaving.

## Wrong guesses

- **The primary's own redundancy was the cause.** It repeats a slice every 6 ms, and does fill links that would carry the match several times over. Without it, the
  failures of the resume halved, and those of the rate doubled. Once the primary is replaced soon, no limit on it showed a gain.
- **The removal of a healthy standby was the cause.** The second standby of each burst loses most. Forbidding its removal gave 40 failures instead of 36, and alternating the order gave 20 instead of 18.
- **The stall rule needs only the backlog.** A new primary with frames of 64 KiB on a lossy link was then replaced again and again while it caught up. Replicating as fast as real time now counts as progress.

## Left open

The bound does not hold on every seed. Of 11 seeds with a late resume or a second without snapshots, from a sweep of 100,000 before the last changes, four still failed afterwards; the others may only have another timing.
On the final code, 4 of 1,733 new seeds with a forced limit on a primary fail, three of them by a late resume: 0.2%.
That set is seeds 5,000,000 to 5,003,999, and its four failures are not analysed.

| Case | Why |
| --- | --- |
| An earlier crash or drain has left the candidate no machine for a spare, or none that it knows | A second failure. The sweep leaves out the limit on two machines, on three after a drain or a lasting fault, and with a misdeclared game. |
| The only standby is leaving, and only a minority of the clients is cut off | Its worker declines the offer. |
| The only standby is throttled, and the third machine that the primary probes is down | The primary finds itself slow, and hands over to the throttled machine. |
| Frames of 64 KiB at 128 ticks/s cross a link with 16 ms of jitter | New primaries are replaced while they catch up. Of 12 runs of seed 7059768, 7 fail with 65 primary changes, and 7 with 51 under the old stall rule. Crediting progress twice gave 4 with 55, but more lag behind a limit, and was dropped. The cause turned out to be [the replay window](large-frames.md#the-replay-window), and is fixed. |
| Other machines are 20 to 100 ms away, with jitter or about 10% loss | The latency limit is 1.5 times the peers' latency, which a queue of 40 ms hardly exceeds. Some seconds have under 20 snapshots. |
