# A relative path in `store.url` started at the working directory

**Found by** an independent, model-run test of deployments: `store status` in another directory silently created a second, empty SQLite
store.

**Cause.** The configuration file resolved only the settings whose whole value is a path.

**Fix.** It also resolves the SQLite path, and libpq's file parameters such as `sslrootcert`.

**Cost.** A node that relied on its working directory needs an absolute path. CHANGELOG.md has the step.

**Test.** `NodeConfigTest.PathsInTheStoreUrlStartAtTheFile`.
