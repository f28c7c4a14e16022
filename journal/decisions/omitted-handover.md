# A move that omits a handover

**Problem.** The sequencer commits a rotation of the operator key and goes down. Another copy of the directory [moves the sequencer](moving-the-sequencer.md) with the old key.
The old sequencer returns, and kept serving with its own registry: to it, that move equalled one that a replaced key had forged.

| Option | Verdict |
|---|---|
| Always accept the previous operators' move | A replaced key could stop any ledger, and force a restore from before the handover |
| Make each handover a move | It could never be omitted, but a stolen key could not be replaced while any ledger is down |
| Let another ledger's validators certify the move | It was the favourite, and is worse than the problem. A thief moves the sequencer on one ledger that was down during the rotation, and that ledger's certificate stops all the others |
| Joint operators first, then the new ones alone | It needs no new rule in a verifier. But the stolen key signs any change until a second ledger answers, and only the tool keeps it from moving past the second revision |
| A handover is provisional while it is the last revision | No marker, but every further change, even a revocation, must wait for a second ledger. A network of 635ed7f whose last revision is a handover would become provisional again |
| Provisional until every ledger has it | No restore could omit it either. But one ledger that is down leaves a thief the power to stop all the others |
| **Provisional until a second ledger has it** | Chosen |

A move reads every ledger but the sequencer, so it cannot omit what two ledgers have. The operator then signs a confirmation, as the last step of any rollout. Until that, the old key can do one thing:
stop a ledger with a move that omits the handover. Ledgers store nothing new; the state is derived from the descriptions of the revisions, which every release accepts.

This option was first rejected because an interrupted command leaves the old key that power. While one ledger alone has the handover, the old key controls all the others anyway.
After that the gap is one revision long, and `health`, `registry status` and the next change all find it.

## A move that carries a handover

A move first commits its directory's pending proposal, because the sequencer may have it. If that is a handover and the sequencer has another revision of that number, the move has signatures of keys that the sequencer has never seen.

| Option | Verdict |
|---|---|
| Discard a pending handover in a move | The usual cause of a pending proposal is a sequencer that crashed while it committed it. That ledger would then need a restore |
| Send whole chains as evidence | A new transaction, and a change to each of the five paths that offer moves |
| **The move's description ends with that signed handover** | Chosen. One revision stays enough. A move carries at most one proposal |

## Go and TypeScript

That case was also why `Supersedes` differed in 36 of 1,521 pairs of branches: Go checked single moves, and TypeScript whole chains. TypeScript's answer was the right one.
Both now compare chains, and `testdata/vectors/branches.json` has 2,704 pairs. `IsSupersededBy` remains for ledgers and agents, which get single moves.

## What remains

A restore that declares both holders of a confirmed handover lost continues without them, like any [restore without a common survivor](../reviews/limits-without-a-fix.md). `health` gives the steps if one returns.
