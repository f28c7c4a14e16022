# Two copies of the operator's directory forked the registry

**Found by** model reviews. The manual admitted it.

**Symptom.** If one copy used `--sequencer`, both could commit a revision with one number, also while the other revision was within reach. `health` did not report the fork.

| Cause | Fix | Test |
|---|---|---|
| The flag bypassed a sequencer that answered | The proposal went to the first reachable ledger. [This was undone](same-sequencer-forks-registry.md), and [replaced](../consensus/fork-before-finality.md) | `TestTwoSequencersDoNotForkTheRegistryBeforeFinality` |
| A command asked the ledgers only at its start | It asks again before each proposal | `TestRevisionOfASubstituteSequencerAfterTheSurveyIsNotForked` |
| A ledger without a quorum, or waiting for a witness, counted as silent | Its replicas hand out their signed revisions through [the status protocol](../../decisions/status-protocol.md) | `TestRevisionOfALedgerWithoutAQuorumIsNotForked`, `TestOneReplicaOfTheSequencerPreventsAFork` |
| `health` compared only numbers | It compares the last common revision, and reports `registry_forked` | `TestHealthReportsAFork` |

**What remains.** The two copies commit at different ledgers, and neither reaches a replica that has the other's revision when it proposes. The copy with the flag sees exactly what it would see if the first ledger were dead and
no other copy existed. In that case the flag must commit, for a revocation or for the restore of that ledger. So no rule keeps both the flag and a single history.

**Failed attempt.** A proposal needed answers from a majority of the ledgers. That ended the test's fork, and ten other tests of the package failed, among them the restore of the sequencer and revocations while it is down.
With two ledgers no other quorums do better: each must commit alone while the other is dead, and those two quorums are disjoint. A majority for three or more ledgers only was not built. Ledgers that are
down would then block every revocation once they are half of all, and their own restore too.

Every change, `registry status` and `health` report the fork as soon as they reach both sides.
Test: `TestKnownIssueTwoSequencersForkThePartitionedRegistry`.

**Cost.** One more read per ledger for each revision and for each `health`. While an unreachable ledger's replicas hang, up to 2 s more per command and per revision.
