# Review of the changed tests of ordered channels

A model that did not write commit c379643 read the diffs of its Go client tests. It did not read those of the TypeScript tests or of internal/crosscheck.

| Test | Verdict |
|---|---|
| Three known issues, now `TestNoPayloadResumesAStoppedChannel`, `TestUndecidableFateFailsEveryMessageUntilResumeChannel` and `TestLedgerWithoutFencesGetsNoMessageBehindAnUnansweredOne` | Stricter: each requires that nothing is saved past the failure |
| The repeats of payloads in repeat_queue_test.go, and `TestImmediateRepeatResumesAChannelAfterARestore` | The behaviour is gone. `TestProducerSkipsNoMessageUnderRandomFaults` checks progress and order with `Flush` |
| Three tests of rules version 2 in channel_fence_test.go | Their set-up, two messages in flight without fences, is now impossible, which a test requires |
| `TestOnlyAnUnacknowledgedFenceExcludesAMessage` | Its function is gone. `TestFenceExcludesOnlyTheOrderedMessagesOfItsChannel` and the model cover the rule. No test has its case of a link share's fence |
| `TestRulesVersionNeedsTheRevisionOfTheLedger` | Restored with its signal, as `TestHeartbeatWithoutARulesVersionNeedsTheRevisionOfTheClient` |
| `TestStreamThatEndsOverloadedLeavesNoUnknownFate` | As strict about the fate. It no longer checks the code `overloaded` at the stall timeout |
| Tests that gained `Flush` or `ResumeChannel` | As strict. Those of gaps also require a second refusal |

Two tests changed with [permanent refusals](../decisions/permanent-refusals-fence-a-channel.md), and need another reader: `TestPermanentRefusalOfAMessageStopsNoChannel` now requires the opposite,
and the first and last bad lines of `TestCommands/batch` have swapped their positions.
