# `messages --failed --sender` listed the failures of other clients' calls

**Found by** reading, when that list began to include the messages of a client's calls.

**Symptom.** Bob's list had the expired message of Alice's call of `lending`, with a warning.

**Cause.** The list comes from the destination's history and the source's events, and neither names a caller.

**Fix.** The source's list of messages does. If a failure has no sender, `ListFailed` reads the source's failed and pending messages of that stream, and drops it if they name another client.
One that the source has pruned, or settled below rules version 4, still matches every sender, with the warning.

**Test.** `TestFailedListOfASenderHasNoOtherCallers`.

**Cost.** One more read of that list, only with `--sender` and a failure without one.
