# How does the frame stream carry 64 KiB per tick?

## Problem

The stream was built for frames of 1 KB: slices of up to 4 KiB, one acknowledgement each, a window of 64 KiB, and
go-back-N after a gap. With 64 KiB of changing private state it worked on a clean link. At 2 ms, 2% loss and 1 ms of jitter
between nodes, it collapsed: a view lag of 2.2 s and 28 primary changes instead of 4. Every reordered slice rewound the whole
window, and the peer link reassembles only 16 messages of several datagrams at a time.

## Steps

Simulated: one match, 64 KiB of random bytes per tick, four kills. Links are round trip, loss and jitter. Cells are the
median view lag in ms and the snapshots per second; the first two rows are one seed, and the others the range of three.

| Step | 2 ms, 2%, 1 ms | 2 ms, 15%, 1 ms | 30 ms, 2%, 5 ms | 30 ms, 15%, 20 ms |
| --- | --- | --- | --- | --- |
| Go-back-N, with a window of 150 ms of frames | 2,182; 49 | 6,920; 0.2 | 9,507; 0.7 | No client connects |
| Slices of one datagram, one acknowledgement per range, and one round of selective repair at a time (8155b43) | 20; 60 | 27; 60 | 94; 34 | 1,900; 10 |
| A window of 500 ms | 20; 60 | 27; 60 | 90 to 93; 39 to 41 | 203 to 1,042; 13 to 23, and stalls |
| Each range is repaired once per round trip, without rounds | 20; 60 | 27; 60 | 78 to 80; 44 to 46 | 217 to 818; 22 to 24, and a stall of 8.7 s |
| At most two frames of repairs per acknowledgement | 20; 60 | 27; 59 | 79 to 80; 42 to 45 | 167 to 177; 34 to 37, and no failure |
| For comparison, no private state | 18; 60 | 19; 60 | 48; 60 | 57; 58 |

The larger window was expected to be enough. It made the worst link worse instead. After a takeover, a standby that was half a second
behind got 2 MB in one burst, and hardly advanced. The likely cause is that the peer link refuses a datagram that 960 others have
passed; limiting the burst ended it. A real switch would drop such a burst too.

A takeover fetched one slice per round trip, which is 16 round trips for one such frame. It now fetches 128 KiB. That was
not measured by itself.

Frames of up to 4 KiB still travel as one message. Simulated on a clean link, 256 KiB and 1,000 KiB per tick also keep 60
snapshots/s through two kills.

## The replay window

The limit on repairs left the first transmission unlimited. A primary that catches up at 128 ticks/s sends up to 4 MB at once, in about 3,400
datagrams, and with 16 to 19 ms of jitter most of them arrived behind the peer link's window of 960. The standby then made no progress, and took
over from a live primary, which started the next burst. The window between peers is now 8,128, which takes 1 KiB per peer.

| Simulated, `--seed 1` to 40 | Window of 960 | 8,128 |
| --- | --- | --- |
| Sweep seed 7052485: runs that fail | 38 | 0 |
| Sweep seed 7059768 | 18 | 0 |

A game that saves several times as much can still exceed the window on a path that reorders by that much.

## What is left

On a long and lossy link, a frame of 64 slices almost always needs a second round trip, so ticks are released in groups.
Parity would avoid that. Links between the nodes of one region do not look like this, so it was not built.
