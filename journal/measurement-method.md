# Measuring what players see

## Problem

The headline figure is p99.9 view lag, with a budget of about 2 ms above what the link allows. A
harness that adds a millisecond of its own, or that flatters the server by leaving samples out, makes
every later decision wrong. It also has to run 3,072 bots beside the nodes, without root, and the same
code has to run in the simulator.

## Where the link model sits

| option | why not, or why |
| --- | --- |
| `netem` | Needs root, and cannot tell which datagrams an ideal sender would have lost. |
| A proxy thread | Two more socket hops and one wake-up per datagram, each with its own scheduling error. |
| In the bot, between the client library and its socket | Chosen. No thread and no wake-up per datagram. |

The first two were rejected on these grounds and not built.

A bot reads its socket only at its own frames. The link computes each delivery time from the kernel's
receive timestamp, so a late read changes nothing: by the time of a frame, every datagram that is due
has been read. A bot thread that falls behind therefore takes later samples, not worse ones.

The uplink has no such trick, because the datagram really has to leave on time. Sends have priority
over frames, and the report states how late they were (`bot_send_delay_ms`). Measured on real
processes: p50 0.07 ms and p99 0.7 ms with 768 bots on 9 cores of a busy machine; p99 0.3 ms with 256
bots on an 8-core machine of their own. The p50 is the 100 us within which wake-ups are merged.

## The floor

p99.9 over a 20 s run rests on a few hundred outages. The floor of `first_match` was 92.3, 93.8 and
93.0 ms on three seeds, and 96.7 ms in a 12 s run. That spread is as large as the whole budget, so
comparing a run with a constant says little.

Outages are therefore a function of the seed and of time alone. A second copy of the downlink carries
one empty datagram per scheduled tick through the same outages, and is sampled at the same frames. On
the three seeds the excess over that floor was 4.9, 4.2 and 3.4 ms. A unit test holds the floor of
the default link to 14 / 69 / 93 ms, the values of a separately written model.

The floor still has its own jitter and reordering draws, so its maximum can exceed the real one.

## Frames

With 60 frames and 60 ticks per second, a client with a fixed frame time samples one phase of the
tick for the whole run, and its lag is off by up to 8 ms either way. Each frame time varies by 5%
instead, so the phase wanders. Inputs and events are timed at frames too, as a game would see them.

## Exclusions and checks are decided late

Across machines nobody tells the bots of a fault. They learn of it from the primary change, after the
stall has been sampled. Keeping every sample until the end would cost 24 bytes per frame, 8 GB for an
hour of 640 bots. Samples instead wait in a queue until a view half a second newer has arrived, and
only then enter the histograms, so the queue grows only during a stall.

The always-on checks are judged after the run, from a log of faults and configurations. Whether a
missed resumption is the server's fault depends on what happened after it too, such as a second fault.
"A working link" is judged from the link model, never from what the client or the server claims.

## Wrong guesses

- "One crashing input takes one node" failed in the simulator's sweep. If the crashing primary is cut
  off, its crash notice is lost, and the client's repeat rightly crashes a second node. The check now
  allows that only when a fault or a lossy link between nodes could have hidden the notice.
- The first resumption check was going to ask for any view after the fault. A draining primary sends
  views for a while and could then stall forever, so it asks for a view in the last 500 ms before the
  deadline.
- Bots were expected to be bound by system calls. In a profile of 768 bots the kernel had 17%, the
  snapshot decoder about 45%, and copies of worlds 10%. The link model and the meter had about 4%.
  Each bot's worlds are cold in the cache at every frame.

## What the checks found

Both were invisible in the percentiles, and showed only as a failed always-on check of
`gray_failures` on real processes:

- After a slow failover, clients still probed the standbys 400 ms after the promotion, and the new
  primary handed the match over again. Probes now count only from 500 ms after a promotion.
- One client of a match that returned to an earlier primary was sent 12 snapshots in a second.

## Fuzzing and other spellings

Under ASan and UBSan for 10 minutes each, the scenario reader ran 1,454,298 inputs and the run record
reader 257,428, without a finding. Of 29 respellings of a scenario file, such as a byte order mark, CRLF
and other indentation, none was misread. Seven were rejected with their line and cause, because they
are not TOML or have a value of another type or spelling.

## A busy machine against an idle one

The link scenarios were run with `scenario run` twice: beside a linter, builds and a second scenario on
the same disk, and half an hour later, a few commits on, with the machine otherwise nearly idle.

| Scenario, figure, bound | Busy | Idle |
| --- | --- | --- |
| `peak`, view lag p99.9, 100 ms | 110.9 / 99.0 / 96.5 | 98.1 / 99.0 / 95.8 |
| `peak`, event lag p99, 68 ms | 79.8 / 72.5 / 65.8 | 65.2 / 66.0 / 65.6 |
| `event_storm`, event lag p99, 100 ms | 129.5 / 234.0 | 67.5 / 65.1 |
| `hard_motion`, excess p99.9, 15 ms | 20.0 / 16.8 | 8.4 / 8.6 |
| `rolling_drain`, gap p99, 60 ms | 85.4 | 34.3 / 28.2 / 28.5 |

Events and handovers wait for an fsync, so a shared disk is the likely cause of most misses. No run had a
violation.
