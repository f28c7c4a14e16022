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

A move does not count as evidence under operators that a final handover has replaced. Otherwise a stolen key could stop every ledger.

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

Two online restores have different coordinators, and so different terms. Once the survivors meet, the higher term
omits the other restore, and that one's survivor stops. A required majority of survivors would prevent the fork, but
then neither one of two ledgers nor two of three could be restored.

## What a second test found

Each ran on real processes, with a control that passed.

| Find | Cause | Change |
|---|---|---|
| After a restore of the first ledger, a program of 635ed7f could reach no ledger | The move was a JSON key, and its decoders refuse unknown keys | The move is a prefix of `description`, which is signed too and which every release accepts |
| A replica of 635ed7f diverged at the fence | The binaries of a sequencer's stopped replicas were not checked, although a sequencer that answers is fenced | Under earlier rules, every replica of a fenced ledger must answer |
| After further moves, the holder of an omitted revision neither stopped nor dropped it | Only the last move was offered, and its number was too high to show a conflict | Every move is offered |
| The archiver exited for good | Its directory had the omitted revision | It keeps both branches, because the proofs of each depend on their revisions |

A client now also reloads the revisions when a ledger's fence has a higher term than its registry, so it no longer
waits for a revision with a higher number.

An omitted handover stopped no ledger. [omitted-handover.md](omitted-handover.md) has the options.

## What a third test found

An operator binary of 635ed7f ignores a move, and proposes to the first ledger. With the sequencer down, it committed
revision 2 there, and the sequencer later committed another. Both had one term, so nothing decided between them.

| Option | Result |
|---|---|
| Tell operators to upgrade | One forgotten copy forks the registry |
| Make the move undecodable for that release | Its SDKs then reach no ledger |
| Start the description of each revision after a move with the term, and admit no other | Chosen. That binary omits the prefix, and gets a refusal that names the upgrade |

A ledger that restarts also waits for a witness with a longer omitted branch, because its query has only a revision
number. A stopped witness could withhold its revisions, but the ledger may need some of them to check the witness's
checkpoints. The wait is safe, and the restore of that witness ends it.

## A witness with omitted revisions

A restarted ledger refuses the old sequencer's answer if that has more revisions, which the move has omitted (`TestKnownIssueLedgerWaitsForAWitnessWithOmittedRevisions`).
A term in the query would let the witness leave them out. That was not built, because it ends the wait only until the witness sees the move, which a relayer brings within seconds. The witness then stops,
and a stopped witness counts for no ledger: if it has restarted, it never finishes its own rollback check. It needs a restore in either case, and that ends the wait.
