# The memory limit aborted a match in C# and in a relevance rule

**Found by** an independent, model-run test of the game processes.

**Cause.** Only a C++ game's main loop turned a failed allocation into an exit, and it overlooked the rule's error. The C# binding passed every
exception to `tw_server_fail`. Inside the C library, `std::bad_alloc` became `TW_RESOURCE_EXHAUSTED`, which `Spawn` takes for a full type.

**Fix.** Both main loops call `WorkerConnection::exit_if_allocation_failed`. The library exits at a failed allocation of its own, and the
binding calls `tw_server_exit_out_of_memory`. A level's load still fails only its request, because every replica would exit at once.

**Tests.** `FailedAllocationInARelevanceRuleEndsTheProcess`, `FailedAllocationInTheHandlerCausesAFailover`, `OutOfMemoryExceptionCausesAFailover`.
