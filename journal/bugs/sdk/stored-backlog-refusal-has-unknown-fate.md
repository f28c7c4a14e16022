# Under rules version 4, a key's stored `backlog_full` had an unknown fate at every repeat

**Found by** a model tester (clients), on a network of 54749450 that was upgraded without `activate-rules`. A line of `send --batch` got `unknown_fate` in 5 of 5 repeats, so a script that repeats such lines never ended. Nothing was lost or doubled.

**Cause.** A message with its own key gets `backlog_full` from the send, which rules version 4 stores, or from the client's share of keys, which it does not. Only rules version 5 marks the stored one, so both SDKs assumed the other.

| Option | Result |
|---|---|
| Ask the ledger for the key's result | One read per refused message, inside a producer's ordered callbacks. Not built |
| **Tell them apart by their details** | Chosen. The texts of rules version 4 are frozen. A send's refusals advise a retry, and the share's do not. Any other text still counts as unknown |

**Tests.** `TestStoredBacklogRefusalOfRulesVersion4IsDefinite`, and "the stored backlog_full of rules version 4 is definite" in TypeScript. The tester's script passes.
