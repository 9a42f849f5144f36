# A restored record refused a repeated creation that omitted a default

**Found by** a model-run review of the comparison of repeated creations.

**Symptom.** A creation stated a parameter's default. After the record had been restored from an archive file, or if
0.3.0 had written it, the same creation without that parameter got `already_exists`.

**Cause.** A record has the hash of the first request, and `stated_defaults` says which defaults that request stated.
Archive files and 0.3.0 keep only the hash, and the missing field was read as "none".

**Fix.** For such a record, `search_stated_defaults` hashes the request with other sets of stated defaults, the nearest
first. That is exact for up to 10 parameters. With more, it finds the full set, the empty set and the 1,024 nearest. If no
worker of the match's build can answer, it only adds the receiving build's defaults, and only to a request without a
build: removing one could hide a default that has changed.

**Still open.** The search doubles with each parameter and runs on the worker's thread, so it is bounded. For 0.3.0 the
hash is all that was stored, and no complete fix exists. For archive files, the field would change the formats of
checkpoints and archive files. A hash without defaults in the file was rejected, because a running primary recognises
its restored record by the original hash.

An imported record has only a 64-bit hash of the first request. With 30 parameters, 2^30 sets of stated defaults are equal to a given request, and the hash
has no structure that would test them together. Accepting the request after an unfinished search would confirm settings that the match may not have.

Neither case has a fix, because the node lacks the information:

| Case | Two histories that give the same row and the same request |
| --- | --- |
| The request names a build that no node runs. | The first request stated `p = 1`, and the repeat omits `p`. That build's default was 1 in one history, and 2 in the other. The settings are equal only in the first, and nothing stores that default. |
| The game has many parameters. | With more than 64, the equal requests outnumber the hashes. So a request with other settings is likely to have an equal one with the stored hash, and even a complete search proves nothing. With fewer, a search helps, but its cost doubles with each parameter. A higher bound only moves the limit. |

Such a refusal no longer claims other settings. Its message says that the node cannot tell.

**Tests.** `UnrecordedDefaultsTest`, and `UnrecordedDefaultsKnownIssueTest` for the open case.
