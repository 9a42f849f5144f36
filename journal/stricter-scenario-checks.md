# Judging by what clients get

## The problem

Two checks could pass on a broken server. A client counted as resumed with views alone, although its inputs might go
unanswered. And the order of promise 5 was judged from the nodes' own `snapshot_rate_changed` events, so a node that logged 20
and sent 60 would have passed.

## Resumption

A client is playing if it had a view in the last 500 ms and, while an input waits, an acknowledgement too. A spectator
and a client that has stopped its inputs need only views. Against an external cluster, the outage now ends at the first
view and acknowledgement of the new primary. 6,000 sweep seeds passed with this unchanged, so the old check had hidden nothing there.

## The overload order

| Option | Outcome |
| --- | --- |
| The whole seconds that the meter already has | Not built. A continuous policy may stay at 20 for less than a second. |
| The ticks of applied views | Not built. Loss looks like a lower rate. |
| Four gaps between snapshots at the client's socket, before the link model | Chosen. They must span 180 ms. |

Most clients of one worker of the refusing node must be at that rate within 100 ms of the refusal. A majority is needed because a
thin link is at 20 by itself. A node's event does not name the worker, so a node with a worker that has no client gives no
evidence. The old check on the events stays beside the new one, which is therefore never more lenient.

## The report

Clients know the term of each new primary but not why it changed, and nodes know the opposite. The report joins the two by
match and term. An external cluster reports no events, so both distributions stay empty there.
