# A client over 23 h ahead failed every second transaction

**Found by** a model tester (clients), on ca91ae8. A regression of ac811a1.

**Symptom.** With the ledger 30 h behind, only the odd lines of an ordered batch executed.

**Cause.** Only sequence 1 was dated by the ledger's time. Sequence 2 exceeded the maximum validity, and the next producer's sequence 1 passed again.

**Fix.** Both SDKs date later transactions by the ledger's time too if the local time is more than 22 h ahead of it.

**Rejected by argument.** Dating all of them so: `ledger accept-clock` by 2 h would expire the transactions that correct clients have in flight.

**Tests.** `TestLaterTransactionsAreValidDespiteClockSkew`, and for TypeScript `TestClientWithAClockThatIsAhead`.
