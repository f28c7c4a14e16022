# `verify` accepted a proof that an executed message had failed

**Found by** a model tester (proofs), on 54749450. The same tester suspected the third case by reading. An earlier one had found the fourth.

| Case | The proof | The check that accepted it |
|---|---|---|
| 1 | `id_conflict` for another ID, with the digest of an executed payment. Any reader can ask for it | `verify --digest` |
| 2 | `id_conflict` for the payment's ID, with any other digest | Plain `verify` |
| 3 | Any verdict with the payment's digest, signed by another ledger's validators for an ID of their own | `verify --digest` |
| 4 | The source's honest proof while the destination is down. It had no digest | None: `verify --digest` refused it |

**Cause.** A status is about the pair of an ID and a digest. It has no header, so nothing shows that the digest covers the ID. The statements in
cases 1 and 2 are true of their pairs, and the verifiers compared half a pair.

| Option | Result |
|---|---|
| Put the header and the payload's hash into a status proof | Argued, not built. A status proof exists because the header is gone, or never arrived. Both ends would store a header for each of a stream's last 16,384 messages. Earlier proofs would still need a rule |
| The destination stops signing `id_conflict` | It ends the proof of a true conflict while the source is down, and leaves case 3 and every proof that was issued |
| A digest that shows its ID, such as `H(ID ‖ digest)` | It changes every digest that users have stored |
| The verifier takes the expected message, and refuses half a pair | Chosen |

**Fix.** Rules M1 to M4 of the specification, in both verifiers, `verify --id` and the explorer. A status proof matches a digest only together with an ID.
An `id_conflict` with a digest is refused unless both are expected, so the check without arguments refuses it too. From rules version 5 a source signs the
digest that it retains (`BoundSourceStatus`), which ends case 4.

**Tests.** The vectors of M1 to M4, with the removal of each rule from both verifiers; `TestNoProofShowsTheFailureOfAnExecutedMessage`,
`TestUploadedProofMustBeOfTheExpectedMessage` and `TestSourceProofBindsTheDigest`. The simulator verifies each proof for its message's ID and digest.

**Cost.** An honest status proof needs `--id` beside `--digest`, and an honest `id_conflict` needs both: byte for byte, it could be the proof of case 2.
A verifier of an earlier release refuses a `BoundSourceStatus` as `malformed`.

## A conflict without a digest

A source's proof without a digest was still accepted by ID, also for `id_conflict`. It is of the message that the source saved under the ID, and a source that was rolled back may have saved an earlier one, which executed.
The honest proof of a true conflict has the same bytes, and it is the source's only proof below rules version 5 or once the digest is released. So no rule accepts the one and refuses the other, and the bug first stayed open.

That argument shows only that the verifier cannot decide, so the default must be the answer that is never wrong. Rule M5 refuses both, in Go, TypeScript, `verify` and the explorer's upload.
`--allow-unbound` keeps the honest proofs verifiable. The explorer's page of a message and TypeScript's `getProof` set it, because they have just asked the source about that message.

**Tests.** `TestConflictProofWithoutADigestIsRefusedByID`, which was an expected failure, and the vectors of M5 with its removal from both verifiers.

**Cost.** A program that verifies such a proof must set the option. Proofs of every other verdict are unaffected.
