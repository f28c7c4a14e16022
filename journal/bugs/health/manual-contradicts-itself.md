# The manual was false or contradicted itself

**Found by** model testers, who followed it and wrote a second verifier from it.

| Subject | Now |
|---|---|
| An added ledger | `first-start` precedes `registry resume`, as in `TestAddedLedgerStartsOnceAndWithoutALateHost` |
| A downgrade | An upgrade is one-way from the first restart. `health` no longer implies otherwise (`TestActivationRemedyImpliesNoDowngrade`) |
| Stored refusals | Only a permanent one stays under a key |
| Windows | They are never short in block time. A step gains at most 250 ms on true time, drift 0.02% and a slew 0.1%; no machine can measure true time better than its clocks |
| Forks | The sequencer prevents them while it keeps its data. After its rollback, nothing else knows its last revision |
| Keys | They are remembered for at least 24 hours |
| Corrupt data | It is set aside, and `health` says so |
| The default client; the time of a link's report | Each page gives the whole rule |
| The specification | It says which checkpoint digest a receipt has, the incarnation of a height, where L1 and L2 apply, what is replaceable, and the range of `gaps`. The archive's page has the encoding of a history |

**A proof's version.** In a proof without revisions, the first byte can change from 2 to 1, and the proof still verifies with the same meaning. No signature covers that byte,
and releases have issued such proofs in both versions, so refusing either would invalidate stored proofs. The specification now says so.
