# The worker loop: sendmmsg with GSO, and few wake-ups

**Problem.** The whole system has 1,000 us of CPU time per match tick. In the first profile of a real cluster
(24 matches on four one-core nodes), system calls were 40% of all samples: `sendmmsg` 22%, `fdatasync` 8%
([journal-sync.md](journal-sync.md)), scheduling 7% and `recvmmsg` 5%.

All figures are real, from an AMD EPYC (Zen 5) VM with 32 cores, Linux 7.3, over loopback. Compilers kept
the other cores busy (load average 35 to 65), so absolute times are high; compare within a table.

## How to send

`udp_send_bench`, 64 clients, datagrams of 900 bytes. Microseconds per tick: median (range) of 7
interleaved runs.

| Method | 1 datagram each | 2 | 4 |
| --- | --- | --- | --- |
| `sendmmsg` | 289 (280-294) | 570 (559-601) | 1,215 (1,145-1,225) |
| with GSO, default IP options | 314 (286-319) | 432 (406-442) | 515 (487-543) |
| **with GSO and don't-fragment** | 282 (281-306) | 418 (389-431) | 496 (483-514) |
| the same, receivers use GRO | 300 (282-307) | 310 (296-320) | 313 (306-326) |
| one connected socket per client, `send` | 268 (257-272) | 377 (357-392) | 456 (441-490) |
| io_uring, one socket | 316 (300-323) | 415 (406-435) | 501 (492-523) |
| io_uring, connected sockets | 275 (254-278) | 384 (369-393) | 470 (452-495) |

- **GSO** is the one large gain: the cost is per message, about 4.5 us, and hardly per byte. A sender should
  therefore put a client's datagrams next to each other, with equal sizes.
- **Don't-fragment** (`IP_PMTUDISC_PROBE`) lets the kernel skip the IP id. It gains 3 to 10%, which is close to
  the noise, for one line. No datagram exceeds 1,200 bytes, so none needs fragmenting.
- **io_uring gains nothing.** It saves system calls, and `sendmmsg` already makes one per batch. Container
  runtimes also often forbid it. Rejected.
- **Connected sockets** save the route lookup: 5 to 10%, or 14 to 41 us. But a connected socket also takes
  its client's input, so one `recvmmsg` would become 64 calls and a readiness poll, and a NAT rebinding
  would need a new socket. Rejected on this benchmark, without building it into the node. The benchmark
  keeps all variants.
- **GRO at the receivers** changes the measurement, not the server. On loopback the sender's CPU time includes
  splitting each GSO message, which a device with UDP segmentation offload does itself. The scenario's bots
  now use GRO. It saves 108 us at two datagrams per client in the benchmark. In a real run (6 matches, 3 nodes)
  the total went from 2,973 / 2,920 / 2,979 to 2,830 / 2,947 / 2,905 us per match tick, about 2%. On a device
  without that offload, expect the row above it.

A device can refuse GSO (EIO), but a bad destination fails the same call with EINVAL. The batch resends
the message's datagrams one by one, and turns GSO off only if they leave. Otherwise one bad address would
slow down every match of the worker.

## When to wake

One timed wait costs 39 us of CPU time on this VM (`wakeup_bench`, 38 to 42 in 3 runs). The guess had been
10 us. It ends 55 us late with a timer slack of 1 ns, and 108 us late with the default of 50 us, so workers
set the slack.

A match receives 64 client datagrams per tick, and none is needed before the next tick. Their arrival
times come from kernel timestamps, so reading them late loses nothing. While they keep arriving, the client
socket is left out of the wait, and is read before each task and at least every 4 ms. An idle worker wakes
on it, so handshakes are not delayed.

`peak` with 6 matches on three pinned nodes, three alternating runs, per match tick:

| Client datagrams | Worker wake-ups | Server CPU time, us | Tick start delay p50, us |
| --- | --- | --- | --- |
| wake the worker | 27.4 / 28.6 / 29.3 | 3,624 / 3,519 / 3,436 | 65 / 60 / 61 |
| **are polled** | 4.7 / 4.6 / 5.2 | 2,830 / 2,947 / 2,905 | 106 / 167 / 98 |

Polling saves about 630 us per match tick at this low density. It costs up to 0.1 ms of tick start delay,
because the queued datagrams are decrypted just before the tick. An extra wake-up shortly before the tick
would trade that for 39 us, and was not built.

The rest of the loop follows from the same cost. A wait is one `ppoll`, whose result says which socket to read.
Journal progress that no event waits for does not wake the worker, and nor do metrics: a worker pushes a
report four times a second into a buffer that never blocks it.
