# A client with a large world capacity discarded views that it needed

**Found by** an independent, model-run test of the clients, on real processes.

**Symptom.** At 128 ticks/s with about 450 kB of capacity, 10% of the snapshots of a lossless link were undecodable, and
under loss the drawn time stopped and jumped.

**Cause.** The number of retained views followed only the unpacked capacity, and fell to six. That covered neither the
acknowledgements in flight nor the interpolation delay.

**Fix.** A client retains at least 24 views, and three times the ticks of its `max_interpolation_delay`.

**Cost.** Up to 42 packed views instead of six with the default options, at about 12 bytes per visible object each.

**Tests.** `ViewRetentionTest.*`.
