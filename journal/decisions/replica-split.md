# Splitting the replica into packages

## Problem

`ledger.Replica` had 352 methods in one package, and each could change all state. Four more types, such as the poll of the witnesses, reached it through a pointer.
Nobody could tell from one file what it might touch. [The gateway](gateway-split.md) had the same problem.

## Result

| | Before | After |
|---|---|---|
| Methods of `Replica` | 352 | 112, of which 33 are its API |
| Lines of `internal/ledger` itself, without tests | 10,332 | 3,211 |
| Types that reach the replica through a pointer | 4 | 1, the proposer |

[The architecture](../../docs/internals/architecture.md#the-replicas-parts) lists the parts. The replica keeps proposing and applying blocks, the dispatch of frames, and the wiring.

## Options

| Option | Verdict |
|---|---|
| One interface with all that the parts need | Rejected. It would mirror the replica, and hide nothing |
| Only values in and actions out | Used where a call has few inputs: `clock.LeaderState`, `balancer.Leader`, `recovery.ApplyProgress`, the `election.StallDetector`. Elsewhere it would have changed the order of sends and timers within an event |
| Pointers to the lower parts, whose fields are private, and a struct of callbacks for calls upwards | Chosen for the rest. The largest has 9 callbacks (`consensus.Listener`) |
| The proposer and the pipeline as packages too | Not done. They share the waiters, the barrier and the block plan with each other and with the reads, and they are the replica's own job |

A part that outlasts a session gets the new node through `Attach`. Discarding a session builds empty parts, so no caller checks for nil.

## How the behaviour was kept

The simulated world hashes the time and the frame of every event. Each move was compared with its parent on 32 seeds of the simulator and about 1,700 runs of the ledger's tests.
The moves of recovery, log matching, witnesses and permits were also compared on 200 seeds. Only tests that were rewritten differ.

The hashes found what passing tests did not. Two tests replaced a field of a running replica's configuration, which a part had copied by then. They still passed, and no longer tested a wrong keyring or a long commit interval.

A method value as a deadline's callback allocates on each call, where the earlier method expression did not. That added allocations to `BenchmarkBlock` until the certifier kept its callback.

## Code for old programs

The ledger had branches for members and witnesses of ea271bc, which compare no logs and send no reports. They are deleted, so the upgrade from that release needs a stop.
Without its branch, a mixed group would wait for comparisons forever. So a replica drops such a member's frames, and `restart --rolling` refuses to begin.
`abandonOnConflict` stays although it came from that time: the comparison does not hash the empty entries next to a compacted block.

## Raft and Pebble

`internal/ledger/consensus/contract_test.go` pins the uses of Raft that its documentation does not promise. The request for a campaign still does not wait for the successor's log, because a stalled leader may never complete it.
It can drop uncommitted blocks, whose clients get `unavailable`. A planned handover waits. [The storage](storage-port.md) names the tests for Pebble.
