# A node never left a writable server that was not its store

**Found by** a model-run review, and shown on real processes.

**How it showed.** A node stayed on an empty server although the URL's second host was its store. It also stayed on another cluster's server
for 45 s after a wrong DNS record was corrected.

**Cause.** A wrong name, id or version, a missing table and an empty `synchronous_standby_names` failed the request, but kept the connection.

**Fix.** The search for a server checks each candidate, and a later failure of that check closes the connection. So does a host name that no
longer has the connection's address, because a restored copy has the same id.

**Cost.** Two more round trips for each new connection. A name whose lookups return changing subsets of its addresses causes reconnections.

**Test.** `PostgresTest.WritableServerThatIsNotTheStoreIsSkipped`. No test changes a DNS record.
