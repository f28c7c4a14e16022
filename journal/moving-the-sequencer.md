# Moving the sequencer

## Problem

Two copies of the operator's directory could give one revision number to two changes. `--sequencer` let any ledger
order a revision, and a restore of the first ledger did so implicitly. Announcements to the replicas narrowed the
window, but they lived in memory and needed a common replica. `TwoSequencersForkThePartitionedRegistry` showed the
fork. Announcements, recipients, tombstones and abandonment had grown to about 570 lines, with two outages of their own.

Keys must still be revocable while the first ledger is down or lost.

## Options

| Option | Result |
|---|---|
| Only the first ledger orders revisions | No fork, and the least code. No revocation while it is down. Rejected |
| A revision is chosen once two ledgers have accepted it, and a change reads all but one | Nothing that one ledger alone has is ever in force, so nothing stops. A network of two ledgers could then neither revoke nor restore with one down. Rejected |
| Send the move to every other ledger as an ordinary revision | A relayer can bring the old sequencer's revision of that number to one of them first. Forks |
| Fence, with the target in the ballot | Safe, but of two concurrent moves the loser's target can commit its move, and must then stop |
| Fence up to a revision number | A command whose directory has a later revision raises the number after another has moved. Forks |
| Fence, and let a fixed coordinator order the move | Chosen |

The term contains the coordinator, which is the first fenced ledger and not the target. Two plain moves therefore pick
the same term, their fences are equal, and one log decides between them. A restore that excludes more ledgers has
another coordinator, and so another term.

With one ledger out of reach, no protocol can tell whether it has committed a revision. So the move continues without
it, and that ledger stops when it sees a move that omits its revision. To make that rare, the move first takes revisions
from the old sequencer, the directory, its pending proposal and every process that answers.

## What the model and the tests found

`models/sequencer.pml` has 4 ledgers, 2 commands and arbitrary relaying: 59,787 states, no fork. Each of these forks:

- No fence.
- Revisions in the first fence. A command must not install its directory's revision on a fenced ledger before the
  coordinator has it.
- Two coordinators in one term.

A wrong guess: the move could be proposed as an ordinary revision. If another command has just given the coordinator a
revision of that number, the proposal looks like a move that omits it, and the coordinator stops. So a move reaches its
coordinator only inside a fence, which never stops a ledger.

A move counts as evidence only under the receiver's current operators. Otherwise a replaced key could stop every ledger.
The cost is that an omitted handover is reported by `health`, and stops nothing.

Real processes showed two more holders of an omitted revision:

- A client whose registry had it could not confirm any replica, so even `ledger restore` from that directory failed.
  It now reloads the ledger's revisions.
- Two relayers and `up` shared one directory. One renamed the omitted file and another wrote it again, below the next
  revision of the other branch. Writers now lock the directory.

## Earlier rules

A network of rules 3 cannot activate rules 4 while its sequencer is down. So the move checks the binaries as an
activation does, and activates the rules itself. No log of earlier rules has a fence, so replay is unchanged.

## What remains

A restore declares its ledgers lost, and does not fence them. Two directories that restore disjoint survivors, or every
ledger, share no ledger, so nothing orders them. Such a restore must run in one directory.
