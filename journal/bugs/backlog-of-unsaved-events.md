# Clients were dropped as too far behind when a stalled disk recovered

**Found by** a model-run code review, and reproduced by an independent, model-run test on real processes.

**Symptom.** Two disks hung for 33 s. When they resumed, every client was disconnected with `kTooFarBehind`.

**Cause.** The age of a client's backlog counted from the tick of its oldest event, although an event cannot be sent
before it is saved. The replicas dropped events from memory by the same age.

**Fix.** `SaveHistory` records in which tick each range of events was saved, and both limits count from there. A new
primary starts the 30 s again.

**Wrong guess.** The first report said that unsaved events were counted. They were not: the drop came with the save.

**Cost.** At most 16 bytes per eight ticks of the last 35 s, twice per primary.

**Test.** `SessionEndTest.TimeUntilAnEventIsSavedDoesNotCountAsBacklog`.
