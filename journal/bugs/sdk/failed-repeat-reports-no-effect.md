# The failed repeat of a saved key was reported as having no effect

**Found by** a model tester (answers) on 54749450; the other paths by reading every error path of keyed writes.

**Symptom.** TypeScript rejected the repeat of a message's own key with a plain `unavailable`, although the message executed. The repeat of a saved ordered batch printed
"not sent, because line 1 …" for four of five lines, and no JSON key told a script of the doubt.

**Cause.** Each error described one try. The doubt about earlier ones was a piece of text that Go added on some paths.

| Path | Was |
|---|---|
| TypeScript, a key in a message | Never recorded |
| TypeScript, a key that another process has used | No doubt at all |
| `send --batch`, a line behind a stop or an interruption | The stop's text alone |
| Go, a generated or dated key that this client had already saved | Counted as new for good |
| Go, a key behind another key's `idempotency_conflict` | The channel's error has that code, and counted as this key's result |
| Go, a ledger name that the registry lacks while no ledger answers | Returned before the key was looked at |
| Both, an ordered message whose generated key has expired | An unknown fate without a recovery or a gap, so the next message passed it |
| Go, an ended context | The code `internal`; it is `context_ended` now |

**Fix.** Only the ledger's result for a key speaks for it. Any other error is an unknown fate if this client has reported one for the key, and otherwise matches `ErrEarlierWriteUnknown` or is an `EarlierWriteUnknownError`.
The exception is the first write with a key that the client has generated. The command line prints `fate unknown` and sets `unknown_fate` for both, because each of its repeats is a new process.

**Rejected by argument.** `ErrUnknownFate` for all of them. A program that follows the manual does not repeat an ordered message of unknown fate, because the recovery saves it. It would skip one that was never transmitted.

**Refuted.** The JSON API ends every request that may still become final with `unavailable`, and knows nothing of a client's earlier tries.

**Tests.** `client/key_fate_test.go`, `key-fates.test.ts`, `TestFailedRepeatOfAKeyedBatchReportsNoLineAsUnsaved`, and the seeded tests of both SDKs.

**Cost.** A first write with a free-text key also carries the doubt, since no client can know that it is the first.
