# Two copies that named the same sequencer forked the registry

**Found by** a model tester (operator tools), as a regression of b4cf14b.

**Symptom.** Both copies passed `--sequencer b`, and a stopped between their changes. a and b committed different revisions 1. The first command
called its change discarded, although a installed it.

**Cause.** A proposal went to the first reachable ledger instead of the named one. A refusal by one ledger counted as a refusal by all.

**Fix.** Only the named ledger gets a proposal. The directory records every recipient. A change is called discarded only if each recipient has refused
it or shows another revision with its number. Otherwise the error names the ledgers that may still install it. The proposal file is removed in both
cases: keeping it would block a revocation until a dead ledger answers.

**Tests.** `TestNamedSequencerAloneGetsTheProposal`, `TestProposalThatALedgerMayInstallIsNotReportedAsDiscarded`.

**Cost.** As in ea271bc, copies with different sequencers could then fork without a partition. That has [its own fix](../consensus/fork-before-finality.md).
