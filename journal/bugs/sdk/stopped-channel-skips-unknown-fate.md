# A stopped channel skipped a message of unknown fate

**Found by** a model tester (the SDKs).

**Symptom.** A Go producer's message 1 was refused with `paused`, and 2, in flight behind it, got an unknown fate. The sender repeated 1 and sent 3.
The destination executed 1 and 3, and no call reported a gap.

**Cause.** The client must not resend 2, which would overtake 1. But it also dropped the refusal of 2, and the stop did not require a repeat of 2.
TypeScript has no producer with several transactions in flight.

**Fix.** That refusal becomes a gap, so the channel's next message fails once, also after `Flush` or from another producer. The stop requires 2 like a refused message,
so 3 fails until the sender repeats 2 or calls `Flush`.

**Rejected by argument.** Reporting 2 as refused because the ledger's fence excludes it. The client's registry can have rules version 3 before the ledger has,
and a wrong "no effect" would save 2 twice.

**Test.** `TestStoppedChannelSkipsNoUnknownFate`. `TestUnknownFateBehindARefusedMessageIsNotResent` expected the first repeat of 1 to succeed. It now expects the gap's error first, and keeps its other assertions.
Exempting that repeat from the gap would let the calls "1, `Flush`, 3" skip 2 without an error.

**Cost.** In this case the repeat of 1 fails once, and a sender that neither repeats 2 nor calls `Flush` stays stopped, even if the ledger has saved 2.

**Replaced.** This fix caused two regressions; see [flushed-producer-skips-refused-unknown-fate.md](flushed-producer-skips-refused-unknown-fate.md).
