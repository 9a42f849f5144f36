# Alerts missed the events of a node's first seconds

**Found by** an independent, model-run test of the operator's tools, with a real Prometheus.

**Symptom.** All nodes returned after more than five minutes and aborted the matches that had been running.
`TickwireMatchAborted` did not fire. Seven other rules had the same form.

**Cause.** `increase()` needs two samples in its window. The counter had its final value at the first scrape.

**Fix.** Two recording rules also select a counter that differs from its last sample before the window, and a counter
above 0 on a node that has run for less than five minutes. The new metric `tickwire_uptime_seconds` provides the latter.

Testing only for a missing sample five minutes ago was rejected. It misses a node that restarts between two scrapes and
reaches its old count, and it repeats old alerts after every short outage of Prometheus.

**Cost.** When Prometheus has no sample of a node from the last hour, it alerts once for that process's older events.

**Test.** The last two tests of `deploy/alerts_test.yml`, which `MonitoringTest` runs.
