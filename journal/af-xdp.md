# AF_XDP for the players' datagrams

Three rounds of tuning left a [flat profile](tick-cost.md) of about 1,300 us per match tick, half of it in the kernel, against a
target of 1,000. The next step had to be another packet path. The rule, set before it was built: it stays if it saves 15% of the whole
match tick, because it needs privileges, bypasses the firewall and adds three libraries and a BPF compiler.

**It stays (6be87f8), off by default, and by a narrow margin.** On `peak_failover` the median falls by 15.7%. The three pairs gave 11.2,
16.3 and 14.9%, and the means 14.1%. What decided it is that the socket path did less work in those runs: it was
shedding snapshots, and passed the scenario in no run, where AF_XDP passed in two.

## What was known before

**Real machines:** 6 servers with ten full matches each, MTU 1,500, `scale.toml`, three interleaved runs per row. Each figure is the
median over ten bot machines. An ideal sender has a p99.9 of 93.5 ms.

| Build | View lag p50, ms | p99.9, ms | Worst bot machine, ms | Packets/s out per server |
| --- | --- | --- | --- | --- |
| 44952ff | 23.3 / 22.7 / 21.8 | 106.7 / 107.8 / 104.9 | 157 / 120 / 148 | 72,000 |
| Datagrams of 1,452 bytes | 22.3 / 22.0 / 22.8 | 104.0 / 104.8 / 108.2 | 125 / 111 / 146 | 67,000 |
| Snapshots released before replication (unsafe) | 19.4 / 19.2 / 20.1 | 102.8 / 101.0 / 102.9 | 121 / 125 / 139 | 83,000 |
| Both | 19.1 / 19.9 / 19.8 | 101.4 / 106.0 / 107.0 | 122 / 162 / 136 | 75,000 |

One packet per client and tick would be 38,400 a second. Probably 11,000 of the rest were events sent alone, because a real standby's
fsync missed the hold of 1.5 ms. A server also received 35,000.

Two ideas were rejected:

- **Releasing snapshots before replication** gains about 4 ms, does not help the worst machines, and would let a failover undo what players saw.
- **Moving the tick schedule, or cutting frames earlier,** only turns view lag into input lag.

**Packet I/O alone,** per match tick of 64 clients, from a separate benchmark on veth (real, median of 5 to 8 alternating runs). It
had no routes, neighbours, IPv6, second queue or receive timestamps.

| Path | 2 x 700 bytes | 1 x 1,350 bytes |
| --- | --- | --- |
| `sendmmsg` with GSO, and `recvmmsg` | 606 us | 589 us |
| The same, on a device without segmentation offload | 690 us | |
| AF_XDP, copy mode | 486 us | 315 us |

io_uring, connected sockets and `MSG_ZEROCOPY` gained nothing. So [one datagram per snapshot](path-mtu.md) and AF_XDP pay only together. The
prediction was 270 us of 1,300, and about 470 with a zero-copy NIC (**extrapolated** from published figures).

## Measuring both paths on the same links

On loopback a node runs the bots' receive softirq, and the bots run the node's. AF_XDP would look better or worse by where that work
happened to fall. So `scenario run --veth` (b19a243) came first. Each end of a node's link has a NAPI thread at real-time priority on its
own side's cores, and the node's CPU time includes its thread. Replication and etcd stay on loopback.

- veth uses NAPI only if the receiver has GRO on and the sender has TSO off.
- A timer wakes the threads, every 1 ms at the node and 0.2 ms at the bots, so that no sender pays for an inter-processor interrupt per packet.
- With that timer the kernel can hold a datagram for a `UDP_GRO` socket for a jiffy, so the bots leave the option off there.

## Design

| Question | Chosen | Not chosen, and not built |
| --- | --- | --- |
| Several workers | Worker N takes queue N, and the NIC steers its port there. Its UDP socket stays bound and gets what arrives elsewhere. | A socket per worker on every queue: they would share one fill ring per queue, and so a lock. |
| Next hops | Netlink lookups, cached for 3 s. Without a fresh next hop the UDP socket sends, which makes the kernel resolve it. | `bpf_fib_lookup` needs forwarding enabled. Replying to the sender's MAC address ignores the routing table. |
| Receive time | The XDP program writes it over the MAC addresses. | XDP metadata, which not every driver has. |
| Crash | A BPF link, which the kernel removes with the process. A restart retries `EBUSY`, because the queue is released asynchronously. | libxdp's dispatcher stays attached after SIGKILL. |
| Checksums | Computed and verified in user space. The pseudo-header's sum alone is accepted, because virtual devices pass that on. | |

The first version made the netlink lookups on the worker's thread. Some of them take the kernel's RTNL lock, so an operator's `ethtool`
call could have stalled a worker into a failover. They moved to a thread of their own before the commit.

## Results

Real, on e7f3725, alternately on an otherwise idle 32-core AMD EPYC VM (family 25), in copy mode. No run had a violation.

```sh
tickwire scenario run scenarios/NAME.toml --set link.mtu=1500 --veth    # Or --af-xdp.
```

| Scenario, path | us per match tick | Mean snapshots/s | View lag p99.9, ms | Failover gap p99, ms |
| --- | --- | --- | --- | --- |
| `peak_failover`, bounds | | 59 | 100 | 250 |
| Sockets | 1,639 / 1,563 / 1,548 | 52.8 / 58.3 / 59.1 | 137.3 / 104.2 / 102.5 | 186 / 166 / 182 |
| AF_XDP | 1,456 / 1,308 / 1,318 | 59.4 / 60.0 / 59.9 | 101.0 / 99.2 / 98.8 | 199 / 184 / 184 |
| `density`, bounds | 1,000 | 59 at the median | 100 | 250 |
| Sockets | 1,395 / 1,374 / 1,369 | 38.4 / 48.1 / 50.1 | 166.0 / 123.1 / 120.0 | 285 / 216 / 186 |
| AF_XDP | 1,327 / 1,278 / 1,256 | 54.1 / 58.4 / 58.7 | 134.7 / 104.0 / 103.6 | 251 / 200 / 234 |

`density` is missed on both paths. Its CPU figures say little, because a saturated core gives 1,389 us per match tick whatever the path
is: the gain shows as 21% more snapshots for 7% less time. The first socket run also had one second with fewer than 20 snapshots for a client.

Two other measurements:

- On 6be87f8, `peak_failover` took 1,632 / 1,655 / 1,574 us with sockets and 1,320 / 1,358 / 1,241 with AF_XDP, or 19% less. AF_XDP passed twice, and
  missed once with 103.5 ms. That comparison does not count: split snapshots were not using GSO then, which 3f5e099 fixed.
- Both paths at the same time on a heavily loaded machine, three nodes with four matches each, e7f3725: 1,856 / 1,801 / 1,649 / 1,664 us against
  1,616 / 1,536 / 1,524 / 1,422, or 13, 15, 8 and 15% less. Probably a worker with few matches spends a larger share on wake-ups, which no packet path saves.

## What stands between this path and 1,000 us

Shares of the nodes' samples with AF_XDP, from one 4 s profile at four matches per core on a loaded machine:

| Part | Share | Remark |
| --- | --- | --- |
| NAPI threads | 15% | 5% is `skb_pp_cow_data`: veth copies each packet to make room for XDP, which a NIC's driver does not. The XDP program is 0.5%. |
| `sendto` on the AF_XDP socket | 7% | Copy mode still builds a socket buffer per frame. Zero-copy mode does not. |
| `sendmmsg` | 6% | Replication, over loopback |
| Journal thread | 10% | |
| `ppoll` | 6% | |
| The rest | 56% | Mostly user space: snapshots, sessions, the game and the cipher |

A zero-copy NIC could remove at most the copies of the first two rows, about 12%, which leaves about 1,120 us (**extrapolated**). So the packet
path alone does not reach the target. A player also gets 85 datagrams a second for 60 snapshots, and in copy mode each costs the same.

## Wrong guesses

- That the saving would be 21%. The microseconds were about right, 245 against 270, but a match tick on veth costs 1,560 us with sockets, not 1,300.
- That the first comparison settled it. Its baseline had a bug that only the socket path could have.

## Not measured

No real NIC, so neither zero-copy mode nor flow steering has run; the tests choose the queue on veth. All bots of a link share one IP address, so the
route cache held one entry, where a full worker would have 768 and look each up every 2 s.

## Debian 12's kernel, and the faults

**The program did not load on Linux 6.1.197 with the four documented capabilities.** `AfXdpTest` found that under `qemu-system-x86_64`, with
Debian's kernel and the host's root file system over 9p. It loaded with `CAP_PERFMON` added, which points at the verifier's rule against pointer comparisons.
That capability also exposes kernel memory, so the program now reads the headers with `bpf_xdp_load_bytes`, which needs Linux 5.18. All 11
tests then passed there. The cost of the helpers was not measured, and no scenario has run on that kernel.

13 fault scenarios ran once with `--af-xdp`, three at a time and with half of the bots light (real, Linux 6.18). None had a violation, and ten held
all bounds. The other three missed the same bound with `--veth`:

| Scenario | Bound | AF_XDP | Sockets |
| --- | --- | --- | --- |
| `rolling_drain` | Gap at p99 | 61.6 ms | 70.0 ms |
| `game_faults` | View lag at p99.9 | 109.3 ms | 108.0 ms |
| `first_match` | The number of checked snapshots, which light bots lower | 166,160 | 166,270 |

The zero-copy assumptions were compared with `Documentation/networking/af_xdp.rst` of Linux 6.1. None of this has run on a NIC.

| Assumption | Finding |
| --- | --- |
| `recvfrom` wakes a driver that has run out of frames | The document names only `poll`, which the channel now calls |
| Other traffic is not affected | Such a driver receives nothing on that queue, so the manual now keeps other traffic off the workers' queues |
| The kernel chooses zero-copy mode if it can | It falls back silently, so `XDP_OPTIONS` and `XDP_STATISTICS` are now metrics |
| `sendto` is needed only if the ring asks for it; no frame is in two rings | As implemented |
