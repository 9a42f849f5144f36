# A client froze after a change of its address or IP family

**Found by** two independent, model-run tests, of the clients and of the connectors, on real processes.

**Symptom.** A client stayed in `kReconnecting` without views, for 10 s or for good, although a working path existed.

| Trigger | Cause | Fix |
| --- | --- | --- |
| A new address, at 10 frames/s or less | Any later datagram cleared the echo of a path challenge, and one always arrived in the same frame. | The echo is cleared only after it was sent. |
| The uplink of one family fails | The primary's probes counted as answers, so the other family was never tried. | Only a standby's reply or a challenge counts. |
| The downlink of one family fails, and the other is slower | The server challenged a new address only for the newest packet, which the slower copy never is. | It also challenges for any new packet of a stalled client. |
| One family fails after the Challenge | A client with a cookie used only that address. | After 500 ms without a reply, it also sends Hello to the other. |

These clients never timed out, because any datagram restarted the timeout. Now probes, events and path challenges do
not. Snapshots, link statuses and the replies of standbys do, so a client still waits through a slow takeover. A session
that is ending sends the link status while it hears its client.

A later model-run test showed that the standbys' replies still kept a client waiting that had lost only the primary's
datagrams. A standby now stops replying once the match has run for 10 s during the client's stall, so that client times
out after 20 s (`DepartureTest.ClientThatHearsOnlyTheStandbysOfARunningMatchTimesOut`).

**Failed attempt.** New events also restarted the timeout at first. They arrive with the probes, so that changed nothing.

**Cost.** No format changes. With a server of 0.3.0, a new client times out if its last events take over 10 s.

**Tests.** The first six of `ConnectionTest`, which use the C API.
