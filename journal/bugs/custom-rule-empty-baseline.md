# With a custom relevance rule, the node sent snapshots that no client could decode

**Found by** an independent, model-run test of the connectors: 92 in 20 s on a lossless link, with freezes of 230 ms.

**Cause.** After a mass change, the encoder drops a viewer's stream and evaluates the rule for the baseline's tick. On a node,
`RemoteRelevance` stands in for a custom rule, and had only the newest tick. It selected nothing for any other, so the
snapshot was coded against an empty view. The codec's tests pass a local rule.

**Fix.** `RemoteRelevance` keeps the masks of every tick that can be a baseline.

**Cost.** 129 sets of masks for a primary with a custom rule: by calculation, 2 MiB for 64 viewers and 2,048 objects.

**Test.** `ClusterTest.SnapshotsOfACustomRuleDecodeAfterAMassChange`, through a node and its game process.
