# Consumer groups

## The problem

In a trial of a new user's service, two workers each got all 10 entries of an inbox. A commit needed an administrator and dropped the entries for every
reader, so a slower one got `pruned`.

## Decisions

Only the chosen design was built. The others were rejected by reasoning, and have no measurements.

| Question | Options | Choice |
|---|---|---|
| What has a cursor | The group; each channel; each of a fixed number of partitions | 64 partitions. One cursor cannot be shared without acknowledging every entry. Channels are unbounded, and would need state in `OnMessage`. With partitions, `OnMessage` is unchanged, so an inbox without groups costs no more per message |
| Compatibility | Inbox version 2; rules version 4 | Rules 4, through `app.Call.RulesVersion`. A second version would be in every message's header, and need its own `application upgrade`. Below rules 4 the handler reads no key and returns the old error text |
| Moving a partition | The ledger takes it at once; its holder gives it up in a `join` | The holder. Otherwise every new worker repeats entries, and two workers run one channel at a time. It costs up to one renewal interval (1 s) on each side |
| Commits | One call per page; in the background | Background. A call takes a finality delay, so pages of 1,000 would give 83 entries per second on a ledger with 12 s |
| Filtering | In each SDK; in the replica | The replica, which checks the lease in the same read. No SDK needs the hash. Each worker's stream still makes a replica read every entry |
| New RPCs | One per action; none | None. The writes are JSON calls of the inbox, the reads are two more fields of `FollowInbox` and `ReadInbox`, and the list is in the overview, which `health` reads anyway |
| Who creates a group | Any worker; only an administrator | A worker, if nothing was released. A group that starts behind released entries would skip them silently, so it needs `--create`. The first group needs an administrator. At first it did only after a release, but a reader that has not committed yet leaves no trace, so a writer could drop its entries |
| A restore | Reset the cursors; store them without the restore's offset | Without the offset. The cursors and the queue are in one backup, so they agree. Leases come from `AllocateNumber`, so those of an earlier incarnation are void, and the fencing token never falls |

An expired lease stays valid until another worker calls. After an outage of the ledger, the first worker to return keeps its progress, and the others repeat
their uncommitted entries.

## Numbers

One run at a load average above 100, with 100 ms of finality and handlers that do nothing:

| Seconds | 100 entries | 1,000,000 entries |
|---|---|---|
| Go, one worker | 0.49 | 2.6 |
| Go, two workers | 1.5 | 3.5 |
| TypeScript | 0.62 | 10.2 |
| `inbox --group G --json` | 0.53 | 4.8 |
| `inbox --json`, without a group | 0.12 | 6.4 |

## Corrections on the way

- A synchronous TypeScript handler never lets the commit timer run within a page, because `await` yields only to microtasks. The worker now yields every 5 ms.
- The count of workers used the last block's time, so an idle ledger showed a dead worker for good. The query now takes the time.
- `inbox --group G | sleep 2` committed 2,498 lines that were only in the pipe's buffer. The worker now waits after each line until the pipe is empty, so `| head -3` commits 3.
  100,000 lines into `wc -l` took 1.7 s instead of 1.1 s (one run); a file costs nothing more. Refusing pipes, or never committing by default, would have removed the command's main use.
  A reader can still lose what it has read. `--peek` and `--commit` exist for that case.

## Not solved

Any writer can join any group and commit its entries. Groups have no access list, as the inbox has none for readers.
