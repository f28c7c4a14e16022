# A worker's lease did not run while its machine was suspended

**Found by** a model's reading of 54749450. Not reproduced on a suspended machine.

**Effect.** A worker that woke up handled the rest of its page although another worker could have taken over. The ledger fences its commit, so entries ran twice.

**Cause.** Both SDKs measured the lease on the monotonic clock, which stops during a suspension.

**Fix.** A lease ends when either the monotonic or the wall clock says so. The boot clock would do too, but only Linux has it, and Node.js reads it from a file.

**Tests.** `TestWorkerHandlesNoEntryAfterASuspensionBeyondItsLease`, and "a lease expires while the machine is suspended" in TypeScript. Both advance only the wall clock.

**Cost.** A forward step of the wall clock can make a worker join again.
