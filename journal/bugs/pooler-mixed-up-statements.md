# Behind a pooler, nodes ran each other's statements

**Found by** an independent, model-run test of suspected faults.

**How it showed.** Behind PgBouncer 1.18 in transaction mode, which is unsupported, nodes aborted with `std::out_of_range`, and reads of intact
events gave `data_loss`.

**Cause.** Statements were numbered in the order of their first use, so one name meant different statements on different connections. A
row with too few columns threw.

**Fix.** A statement's name is a hash of its text. A wrong number of columns fails the request. An unknown or duplicate statement closes the
connection with an error that names the pooler.

**Cost.** None. Such a pooler still makes the store unavailable.

**Test.** `PostgresTest.StatementOfAnotherClientNeverRuns`.
