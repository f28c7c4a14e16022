# Both relayers delivered for a saturated ledger

**Found by** a run at 70,000 messages/s on 16 × 2 cores, in which both relayers were active on some links of a hub for 20 to 50 s.

**Cause.** A saturated leader serves its connections in turns, so either relayer is first by chance. A standby yielded only if it won under a third of the races.

**Fix.** A standby whose own requests to either leader are slow needs two thirds of the races, and has no credit for earlier ones. The change was written earlier, and was held back
because it moved the simulator's seed 12 onto another bug, which is fixed now.

**Test.** `TestOneRelayerDeliversForASaturatedLedger`: 1.01 submissions per batch instead of 1.72.

**Cost.** While a ledger is slow, a standby that is only a little faster than the primary no longer keeps the link.
