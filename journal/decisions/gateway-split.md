# Splitting the gateway into packages

## Problem

`Gateway` had 462 methods in one package, and each could change all state. A handler's context held a pointer to the whole gateway. Nobody could tell
from one file what it might touch, and the next changes (block schedule, linked checkpoints, retry, admission) would all have edited the same files.

## Result

| | Before | After |
|---|---|---|
| Methods of `Gateway` | 462 | 69, and 14 through the embedded `statemachine.Witnessed` |
| Files of `internal/gateway`, without tests | 91 | 18 |
| Its lines | 11,891 | 1,035 |
| Lines with all 19 new packages | 11,891 | 13,769 |
| Most methods on one type | 462 | 86 (`routegroup.Scheduler`), 84 (`source.Source`), 71 (`destination.Destination`) |

The added lines are imports, constructors, comments of exported names, wrapped lines and the gateway's delegating methods.
[The architecture](../../docs/internals/architecture.md#the-gateways-parts) lists the packages.

## Options

| Question | Chosen | Rejected, and why |
|---|---|---|
| Structs in one package, or packages | Packages | Commit e47890b has structs and 106 methods on `Gateway`, but the compiler lets each struct reach the others' fields |
| Old rules | Conditions stay where they are | A frozen copy of the whole gateway has 10,000 lines twice, and ends rolling upgrades |
| Stored state | Each part declares a `State`. The gateway embeds them all and saves one JSON object | One value per part changes the disk format, and older replicas could not open a snapshot |
| Handlers send, and the source runs callbacks | `source` imports `apphost`, which sends through the 3 methods of `Sender` | Interfaces in both directions add an indirect call per settlement and hide no more |
| Retry needs the stream's messages | `backlog` is below both `routegroup` and `source` | An interface from retry back to the source would need about 10 methods, and the next retry logic would need them again |
| Restores and rollback evidence | `restore` and `witness` | One package is a cycle: the source and the links ask about the restore, and the evidence is checked against both |

Embedding has one hazard: `encoding/json` silently omits two embedded fields with one name. `TestNoTwoPartsStoreAFieldUnderOneName` catches that. The order of the keys in
the saved object has changed, which no reader depends on.

## Method

For each part, a script turned the methods of its files into methods of a new type, still inside the one package. A second tool, on `go/types`, then moved the
files, exported exactly the names that were used outside, and refused the move if the files used any name that stayed behind. That refusal found
each dependency that had to become a parameter. It also listed each field that it exported, because an exported field of a stored struct would have entered the disk format.

## Checks

- 69,945 blocks, from the archives of rules versions 1 to 4 and 60 more seeds, were replayed after each group of moves. The digests were equal. So were hashes of every
  write to the store in its order (the saved JSON with sorted keys), and of the results of `Admit`, `GetNextWake`, the work counts and the main queries.
- The simulator recorded 80 seeds with the old and with the new gateway. The two archives are identical, so admission and timing are too.
- The simulator caught all 39 planted bugs, both before the last three moves and at the end.

`BenchmarkReplay` on one recording, old and new alternately, on a loaded machine:

| | Old | New |
|---|---|---|
| `Apply`, µs per message | 38.4, 40.4, 42.3 | 45.1, 40.2, 31.3 |
| `Prepare`, µs per message | 51.4, 46.9, 52.1 | 53.0, 51.3, 44.7 |
| Allocations | 5,799,539 to 5,799,725 | 5,799,856 to 5,800,063 |

The times differ by less than their noise, which is too large to show a change of a few percent. About 300 more allocations remain in 60 ledgers, or 0.005%; their cause is not known.

## What failed

- Each part first had its own encoding buffer. That cost 1,800 allocations and 5.9 MB in the benchmark, as the buffers grew. They are shared in `block.Context` again.
- Wrapping long lines by rule made conditions with both `&&` and `||`, and calls with a closure, harder to read. Those lines stay long.

## Left as it is

- A group's kind is still encoded in its channel's name and two booleans. Those fields are a disk format of the frozen package.
- The refusal of a link's share is still recognized by a prefix of its text, which clients see.
- `source` calls `routegroup` directly, and reads the fields of a `Group`. The selection between two kinds of retry comes with the second one.
- Most tests still drive the whole gateway, and stay in its package. Four limits and the work budgets are exported variables so that those tests can lower them.
