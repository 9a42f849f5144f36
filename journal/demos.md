# The format of a demo

A client must record its views to a file that every later release plays, seek in it, and replay its last seconds. A broadcast
should be able to publish the same bytes in pieces.

## Options

| Option | Bytes per view of the arena | Verdict |
| --- | --- | --- |
| Store the snapshots as they arrive | About 1,100 to 1,400, from the link's rate | Not built. Each depends on baselines and models from the whole session, so a seek needs the decoder's state. It would also freeze the wire codec as a stored format, and a client build has no encoder for key frames. |
| Whole worlds, compressed with zstd | Not measured | Not built. The client would need another library on four platforms, and compressing a segment at once would stall a frame. |
| Residuals against the motion model, as varints, in self-contained segments | 2,005, measured | Chosen |

The chosen format is about 1.5 to 1.8 times the size of the wire's, and its codec has under 200 lines. Recording takes 25 us per
view. A segment has 64 views, so a seek decodes at most that many: 1.6 ms, where 100 ms were allowed. With longer segments
a crash would lose more. No other segment size was measured.

The format shares `Motion::compute_travel` with the wire codec. `tests/client/fixture-v1.twd` has fractional motion, so a change of
that rounding fails a test.

## Events and changes

An event can arrive after the views of later ticks, and so be in a later segment than its tick. Opening a demo therefore reads all
events, which are few, and playback delivers each at its own tick.

Two views do not show whether a new object has spawned or entered. Each view lists the spawns and despawns by index, and the
player derives the remaining changes from the views. So a malformed demo cannot name an object that is in neither view.

## The C API

A second handle type would have needed a copy of each function that reads a world, and of each engine's drawing code. A demo is
a `tw_client` without a connection instead, and the functions that need one fail with a message.

## The last check

After the encoder's loops had been rewritten for broadcasts, `demo_bench` reproduced all 32,361 views of ten minutes, with the same
2,005 bytes per view. On an overloaded machine the slowest of 1,000 seeks took 11 ms.
