# The proof of a resolved message failed with `unknown_message`

**Found by** a model tester (operator's tools). The [first fix](../registry/misleading-advice-of-four-commands.md) covered only Go without a digest.

**Symptom.** After `ledger retire --force` and `resolve`, the proof failed with `unknown_message`, the code of an outcome that may still come. That happened with a digest, which every sender has, and always in TypeScript.

**Cause.** The retired destination has no decision, and its error was returned before the source was asked.

| Option | Verdict |
|---|---|
| Read the source after each `unknown_message` | Rejected. Each poll of an undecided message would wait the request timeout for a source that is down |
| Read it only if the destination is retired | Rejected. The client's registry can be stale, and TypeScript's has no phases |
| **Read it for at most 1 s** | Chosen, in both SDKs |

**Tests.** `TestProofOfAResolvedMessageAdvisesNoWait`, `TestProofOfAResolvedMessageIsUnknown`, `TestUndecidedMessageWithADigestWaitsOneSecondForASourceThatIsDown`.

**Cost.** A request with a digest for the proof of an undecided message also reads the source, and takes 1 s while that is down. The error then remains `unknown_message`.
