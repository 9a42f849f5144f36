# A result could not be copied across a lossy network

**Found by** the sweep, with seed 103285.

**How it showed.** The network between the nodes lost 15% of its datagrams, and a match ended on replicas that lacked its
first 985 events. Two other nodes had them and were running, but the API answered `unavailable` for all 30 s of the check.
The last copy of a result was not duplicated either.

**Cause.** A copy travels in responses of 32 KiB, each a message of 29 fragments that is lost if any fragment is. Every
retransmission started afresh, and by calculation 1% of them arrived. One failed response also abandons the whole
transfer, so by calculation a large result needed far less loss to fail.

**Fix.** A response above one datagram is split into shards that name its hash, and the caller combines the shards of all
transmissions. That covers every call, also those for pages of events. A bit in the call's id tells the server that the
caller accepts shards, so calls from and to 0.3.0 work as before. Smaller chunks were rejected, because each kind of call
would need its own rule.

**What remains.** A request still has to arrive whole, and so does a response from or to a node of 0.3.0.

**Cost.** A call id takes 7 bytes instead of 1 to 3, and a shard has a header of about 25 bytes.

**Tests.** `LossyPeerLinkTest.LastCopyIsDuplicated` and `RpcTest.LargeResponseArrivesUnmixedDespiteLoss` fail without the
fix. `RpcTest.CallOfAnEarlierReleaseGetsOneResponseMessage` covers the upgrade.
