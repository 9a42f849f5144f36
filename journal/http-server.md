# The HTTP server, and how faults reach a real node

## libmicrohttpd

**Problem.** An API request waits up to 5 s for a worker, etcd or another node, and a backend asks for thousands of tokens at once.

| Option | Finding |
| --- | --- |
| cpp-httplib | The first plan. Its handlers block, so each waiting request and each idle connection holds a thread. Not built. |
| libevent's evhttp | Asynchronous, but version 2.1 answers an oversized body with its own HTML page. Not built. |
| **libmicrohttpd** | One thread; a connection is suspended while the worker answers. The body arrives in parts, so the limit gives a JSON error. |

JSON is parsed on the server's thread and written on the node's main thread, so a page of 1,000 events costs the worker
no formatting. One list of fields per message serves reading and writing, for the server and for the client.
Unknown and repeated fields are errors, because a misspelled `standby_count` must not silently become the default.

Found while writing it: the library decodes `%00` in a path into a C string's end, so `/v1/matches/a%00b` would have named the
match `a`. The server now replaces it, and a test covers it.

Real, on a busy AMD EPYC (Zen 5) VM: one `ApiClient` got 3,000 tokens from six nodes in 497 / 509 / 481 ms. The fuzzer of
requests and etcd replies (`api_request_fuzzer`) ran for 10 minutes under ASan and UBSan: 1,689,125 inputs, no finding.

## Faults through shared memory

A scenario must cut a real node from its peers, etcd and clients without root, and heal it again.

- Proxies would add two system calls and a wake-up to every datagram, and so change the figures under test.
- An HTTP endpoint cannot reach a paused node, forgets its state at a restart, and would exist in production.
- **A memory-mapped file** of one struct has none of these faults. The worker reads it once per iteration, and a node
  without `--fault-file` has a null pointer there.

Reports travel the other way in an append-only file, so a killed node's events are not lost with it.

## Child processes

`cluster up` must leave nothing running even after SIGKILL, which takes the parent-death signal. That signal fires when the
*thread* that spawned the child ends, so each child has a thread that lives as long as it does. `posix_spawn` cannot
set the signal, and `fork` copies the page tables of a process full of bots; the child is therefore started through
`setpriv`. Ports come from below the ephemeral range, or a bot could take a killed node's port before its restart.
