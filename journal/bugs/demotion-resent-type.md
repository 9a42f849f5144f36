# A change in one field's statistics sent a whole type again

**Found by** an independent, model-run test of the client connectors.

**How it showed.** Of 16,000 objects, 20 changed one field in every tick, and later 600 changed it every 20 ticks. Every client then got
160 to 200 kB for objects that had not changed, and no view for 0.6 to 1.2 s on a link of 3 Mbit/s.

**Cause.** The field went from direct to chained. A client has a direct field only at the ticks whose snapshots it has received, so the next
chunk could not start from the previous one. It added every visible object of the type anew.

**Fix.** The change ends each client's stream. For one round trip the client gets standalone chunks, which start from its baseline, where it
has every field. So it is sent only what has changed, and the tables. Two other designs were rejected. Charging the resend to the decision
leaves a wide type direct for good. Sending the one field of the recently changed objects needs a new section in the format.

**Tests.** `LargeWorldTest.ChangeOfAFieldsStatisticsResendsNoUnchangedObject` and
`CodecTest.ViewsStayExactWhenAFieldChangesBetweenChainedAndDirect`. The second one recognized the change by the resend. It now reads the
encoder's division, and forbids the resend.
