# A client rotation cancelled `archive --take-over`

**Found by** a model tester (operator tools), as a lead.

**Symptom.** A following archiver's client was rotated while a ledger was down. The archiver never took that ledger's cursor.

**Cause.** The option must apply only once, or two archivers would take a cursor in turns. The run after a rotation dropped it for all ledgers.

**Fix.** The open archive remembers each ledger whose cursor it has moved.

**Test.** `TestTakeOverOutlivesAClientRotation`.

**Cost.** None.
