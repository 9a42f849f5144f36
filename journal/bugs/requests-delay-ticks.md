# Listings and large checkpoints made healthy primaries fail over

**Found by** independent, model-run tests of the runtime, the backend's interface and the game interface.

**Symptom.** Eight concurrent pages of 1,000 matches silenced a worker for over 100 ms, and its standbys took over. So
did the creation of a match with 32,000 rewindable objects at 128 ticks per second.

**Causes.** The worker's thread parsed every record of a page, which took about 25 ms. For each new standby, it also
copied the whole rewind history, there 110 MB.

**Fix.** A page of more than 64 matches or workers is parsed on a background thread. A worker has one such task at a time,
and further requests wait. A captured checkpoint shares the rewind history's records, and the background thread that
compresses it joins them. A tick that would overwrite a shared record allocates a new one.

A first version ran up to 32 parsers at the idle priority, and still had a takeover on a loaded machine. The suspected
cause is a starved parser that held the lock of the worker's heap, so the one parser keeps the normal priority.
Parsing in slices on the worker was rejected, because the worker would still be busy enough to hand its matches over.

**Cost.** One thread start per long page. While a seed is being compressed, up to 300 ms of ticks each allocate one
record of the history. The format of checkpoints is unchanged.

**Not changed.** A full-state frame, and the checkpoint that trims a journal, are still compressed on the worker's thread.

**Tests.** `ListingTest` and `CheckpointCaptureTest`.
