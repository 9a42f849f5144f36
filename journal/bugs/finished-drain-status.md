# A finished drain exited with 3

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** Within seconds, with "the store may lack the data of 1 outbox files", in 1 of 6 and 1 of 24 drains under load.

**Cause.** The exit status was read after the deregistration. A record that arrived meanwhile made an entry pending again.

**Fix.** The control plane fixes its statistics when the deregistration starts. A later record comes from the nodes that report it.

**Cost.** None.

**Tests.** `MatchThatEndsDuringTheDeregistrationDoesNotFailTheDrain`.
