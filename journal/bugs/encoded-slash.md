# `%2F` in a match id selected another operation

**Found by** an independent, model-run test of the backend's interface.

**Symptom.** A request for the status of the invalid id `a/result` returned the result of match `a`. In the same way, an
id could acknowledge another match's result.

**Cause.** The HTTP library decoded the path before the router split it.

**Fix.** The server decodes the URL itself. An encoded slash stays encoded in the path, so the id is refused as invalid.
Query values are still decoded completely, because a cursor of `/v1/workers` may contain a slash.

**Cost.** None.

**Test.** `ApiTest.EncodedSlashIsPartOfTheMatchId`.
