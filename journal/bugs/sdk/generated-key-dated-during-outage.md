# A key that was generated during an outage was refused for its date

**Found by** a model tester (clients), on ca91ae8. A regression of ac811a1.

**Symptom.** A plain `send` that started before its restored source failed with `rolled_back`, or with `invalid_argument` on a machine 30 s ahead.

**Cause.** The command dated its key once, by the local time if the ledger did not answer.

**Fix.** After such a refusal, `send` and `call` generate one new key, dated by the heartbeat of the first try. They do not after an unknown fate, or for the user's key.
The TypeScript SDK signs before it connects, so it now repeats a write without a key after `rolled_back` even if its producer was new.

**Tests.** `TestGeneratedKeyIsReplacedOnceAfterARefusalOfItsTime`, and for TypeScript `TestClientWithAClockThatIsAhead`.

**Cost.** A command that gets `rolled_back` for another reason submits twice before it fails.
