# A drain or cordon ignored its request's fields

**Found by** an independent, model-run test of the clients' interfaces.

**Symptom.** `POST /v1/node/drain` with a body that named another node returned 200, and drained the node that received it.

**Cause.** The routes of the node itself never looked at their request.

**Fix.** Such a `POST` is refused unless it has no query, and its body is empty or `{}`.

**Cost.** None.

**Test.** `ApiTest.PostWithoutFieldsRefusesAny`.
