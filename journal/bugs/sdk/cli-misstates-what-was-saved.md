# The CLI and its manual called saved messages unsaved

**Found by** a model tester (clients and applications), on ea271bc.

**Symptom.** With its output on a full disk, `send` reported only the write error, and `send --batch` said "stopped after 448 messages" although 3,000 executed.
After `fate unknown`, the documented check in `messages` and `inbox` showed nothing, and the message executed later.

**Cause.** Output errors were returned bare, and the batch counted printed lines. Reads show only final blocks, and a transaction is valid for an hour.

**Fix.** An output error says what was saved. `send` and `call` generate an idempotency key, and the error of an unknown fate names it. The repeat under
that key replaces the old check.

**Not fixed.** No read can show a transaction that is still in the network. The tester's script makes the old check as its third case, and so still fails.

**Tests.** `TestCommands/output_errors`; for the third case, `TestErrorOfAnUnknownFateNamesTheKeyForItsRepeat`.

**Cost.** Not measured.
