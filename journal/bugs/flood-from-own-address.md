# A flood from a backend's own address closed its new connection

**Cause.** A connection without a first request shared one limit with those whose requests had no credential. Behind a shared proxy,
1,024 health checks on new connections therefore closed a backend's connection between its handshake and its request.

**Fix.** Connections before their first response have a limit of their own.

| Option | Outcome |
| --- | --- |
| One limit, and answered connections are evicted first | Rejected, not built. During a flood of silent connections, each new one would close a health check before it has read its response. |
| A third limit | Chosen. It costs up to 1,024 more descriptors. |

**What no design can fix.** 1,024 newer connections from the same address that send nothing look exactly like the backend's. A server with finitely many
descriptors must close or refuse some of them, and cannot know which. docs/http-api.md states that limit.

**Test.** `ApiTest.ConnectionSurvivesAFloodFromItsOwnAddress`.
