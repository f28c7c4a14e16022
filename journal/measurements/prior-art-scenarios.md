# Other systems' failures as tests

## Problem

Operators of Hermes, the Cosmos relayer, Hyperlane, Wormhole, Avalanche ICM and IBC packet forwarding reported 14
failures that a design like ours could repeat. Each is a test here. Tests without a package are in `internal/gateway`.
They run on `gatewaytest`: real gateways and signatures, a fake clock, a scripted relayer, a twin per ledger that is
reopened at random blocks, and the audit over every event.

| Report | Scenario | Test, and what it leaves out |
|---|---|---|
| hermes 3540 | Sequence 5 of 100 is dropped | `TestGapStallsOnlyItsChannelAndHeals` |
| hermes 4071 | A backlog on one link delays the others | `TestBacklogOnOneLinkDoesNotDelayOthers`. It has 20,480 messages, not a million, and compares virtual time: it shows no logical blocking, and says nothing about CPU or disk |
| hermes 2155 | A relayer returns after pruning | `TestRelayerResumesAfterPruning`: an unreleased batch pins its checkpoint |
| hermes 1871 | One stale light client stalls others | A light client cannot expire, because validator sets change by registry epoch and there is no trust period. It can freeze: `TestFrozenLightClientStallsOnlyItsLink`, `agents.TestFrozenLinkResumesAfterUnfreeze` |
| hermes 2612 | A link idles for long; a send is replayed | `TestLinkWorksAfterIdleYear`, `TestProducersAreIdempotent`, `TestProducersAreForgotten` |
| relayer 510 | Relayers send overlapping batches | `TestOverlappingRelayersCostNoBlockSpace` |
| hyperlane 919 | Failing messages starve an old one | `TestOldMessageIsNotStarvedByFailingOnes` |
| hyperlane 1902 | A flood of requests after a restart | `agents.TestBacklogDrainsAfterAllAgentsRestart`. Retry state is replicated state, so a restart cannot reset it: `TestRetryRateIsBoundedInLongOutage` |
| hyperlane 9236 | A recipient always rejects | `TestAlwaysFailingApplicationEmptiesQueue` |
| hyperlane 5739 | A block is discarded after signing | `TestDiscardedBlockIsNeverAttested`, `ledger.TestBlockIsAppliedAtFinality` |
| wormhole 4918 | Attesters miss one send | It cannot arise for one send: attestors observe nothing, and sign a whole checkpoint on request. A lost request is repeated: `agents.TestDeliveryOverALossyNetwork` |
| icm-services 426 | A stale, missing or too high saved cursor | Relayers save no cursor and read the receiver's: `agents.TestBacklogDrainsAfterAllAgentsRestart`. For a cursor that falls back, `TestLinkResumesAfterRefusalAtApply` |
| neutron 372 | A message expires at hop 3 of 4 | `TestExpiryAtThirdHopLeavesNothingOnHubs` |
| ibc-go 540 | The head of an ordered channel expires | `TestExpiredHeadClosesChannel` |

## Bugs that the first tests of the gateway found

None broke a safety promise. Each was reproduced by the named test before its fix.

| Bug | Fix | Test |
|---|---|---|
| A refused repeat (`pruned`, `idempotency_conflict`) made the leader forget the producer's pending sequences, so it refused the next one as a gap | Only the refusal of a new sequence resets the view | `TestProducersAreIdempotent` |
| A lane probes with its oldest message. If that was an ordered message waiting for a predecessor in another lane, it was never acknowledged, and unrelated lost messages behind it were not retried | Such a message gets a lane for its channel. Above 128 lanes in a stream it still shares one | `TestGapDoesNotBlockRetriesOfOtherMessages` |
| An ordered stream could stay on a detour: the test of the preferred path was a new message, which waited for its predecessors and was replaced by its copy from the detour | The test repeats the oldest message. The first fix, acknowledging the replaced attempt too, cannot help while the predecessors wait out a window, and was removed | `TestOrderedStreamLeavesBurstyDetour` |
| The interval between those tests doubled whenever the lane alternated between two dead paths, and after a return the messages on a much slower detour still waited for it | The interval doubles only with a return, and a return from a much slower detour resends | `TestSlowDetourEndsWhenFastPathReturns` |

Rejected without building it: an empty acknowledgement for an attempt that waits. It would confirm every probe of a
stalled channel, and each confirmation resends all of the channel's waiting messages.

Still open: only a send triggers a test, so a lane without new messages waits for its slow detour.

## The outcome model

`models/check-outcome.sh` checks `models/outcome.pml`: one message, two clocks, and packets that are lost, repeated
and reordered. One decision, one callback and agreement hold in all 322 states, and under weak fairness the message
settles if only the settlement link works. If the source may fail a message by itself after the deadline, Spin finds a
run in which the two ends disagree. The model has no channels, lanes or evidence.
