# A resolution without the SDK contradicted the destination

**Found by** a model review of [the first fix](resolve-turns-error-into-success.md).

**Symptom.** An administrator's `Resolve` operation from ea271bc or from another program settled an executed message as cancelled.

**Cause.** Only `Client.Resolve` read the destination's decision.

**Fix.** Before the API submits a transaction that an administrator has signed, the leader makes the SDK's comparison for each unsettled message that
it resolves. Clients have no other way to submit. A contradiction, or a missing result, refuses the whole transaction with `invalid_argument`. A
destination that does not answer gives `unavailable`. No block computes anything new.

**Rejected by argument.** Certified evidence in a new operation: the old operation would have to be refused, also when it is right, and the programs
of ea271bc have no other.

**Test.** `TestResolutionAgreesWithTheDecisionOfTheDestination`, through `Submit` and `SubmitStream`. It replaces an expected failure that called the
state machine directly, which still takes a logged operation at its word.

**Cost.** A resolution needs a connection from the source's leader to the destination's API. The API decodes each client transaction once more,
outside the event loop; that was not measured.
