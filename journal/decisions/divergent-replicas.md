# Replicas whose states differ

A handler was edited without a new version, and two of four replicas ran it for one block. The four then answered 99, 99, 100 and 100, and `health --strict` passed.
A replica stopped only if a majority had one other digest, which an even split, a member that is down and a nondeterministic handler all prevent.

## When a replica serves

| Option | Why not |
|---|---|
| Exit at any difference | One faulty replica, or one disk from before a restore, would stop the three good ones. A supervisor restarts them, and no process is left to report the cause |
| Answer only from a state that a majority has confirmed | It is the only rule without a wrong answer in the first second. It adds a round trip after each block's finality, and makes every answer wait for the slowest replica of a majority. Not built |
| A new condition in each of `Read`, `Submit`, `Certify`, the signer and the witness poll | Five copies of one rule |
| **A difference opens a dispute. After 600 ms without a majority, the replica is no longer current** | Chosen. All those paths already refuse on a replica that is not current, and it still votes, so a member that returns can complete a majority |

Only a difference at one height opens a dispute, so lag and silence never do. The frames are unchanged, and a replica of 635ed7f answers the questions. It does not stop itself in an even split.

A replica that is always one block behind its leader never found the leader's height among its own digests. It now keeps one digest that is ahead, and compares it on arrival.
So a replica that restarts compares with its leader before it is current.

## Restarts

Any quorum that lacks a majority of one state includes two states, so the dispute would open again after a restart. But a follower hears only its leader, and could serve until
a member of the other side asks it. The dispute is therefore committed with the state, and a replica that loads an open one needs a majority before it serves.

## The remedy

The documented one, to empty the replica's directory, did not work in this case. The log keeps 8 MiB of blocks, so the replica replayed the diverging block with the build that
it has now. After a finished upgrade, or with a nondeterministic handler, that gives a wrong state again. A leader that has ever had a dispute now sends an empty follower a snapshot.
Doing so on every ledger would need no flag, but the stored state is up to 30 s old, so the commit at the dispute is needed either way.

On real processes, one run each, with the commands that `health` printed:

| States | `up` of the emptied replicas | Result |
|---|---|---|
| 3 against 1 | 0.4 s | Four equal answers, `health --strict` passes, a message is delivered |
| 2 against 2, after `down` and `up` of the network | 0.6 s | The same |
| Four different ones, from a handler that adds its process ID | 3.4 s, with `--force-recovery` | The same |

A wrong guess: the metric was first only in the full scrape, which a replica that is not current does not give to a client. The first real run showed no series at all.

## Which state the remedy keeps

`health` first proposed the largest group, and then the first by name. A model tester killed two replicas after a confirmed call, and started them with an edited handler.
They replayed the block, and the printed commands replaced the confirmed 100 by 99 on all four. It now proposes the group with the longest uptime, which has not replayed.
After a restart of every replica, uptime says nothing. A stored height up to which a majority has agreed would, but a follower hears only its leader's digest. Not built.

In a mixed group the kept state included a replica of 635ed7f. It became the leader, the emptied replicas replayed the block, and two rounds of the remedy failed (one run).
The remedy now replaces that replica too, which recovered 3 of 3 runs. If such a replica already leads and serves, the remedy still keeps it.

## A replay that changes a result

After a crash of all replicas, uptime says nothing, and if all four replay with the edited handler they agree, and no remedy is asked for: the confirmed sum 1 became 2 (K7).

| Option | Why not |
|---|---|
| Store the height up to which a majority agreed, and let `health` keep that state | It does nothing when a majority has replayed, and the remedy comes after the wrong answers |
| The leader's digest in the next log entry | The last blocks before a crash have no next entry, and it is a new format |
| Record the build that applied the blocks, and refuse a replay by another | An upgrade after a crash is ordinary |
| Write the digest to a file after each block | 4,600 system calls per second at the peak, on the event loop or with as many wake-ups |
| **Keep the last digest in a mapped file, and exit if the replay gives another** | Chosen. It costs 48 bytes of stores and a checksum per block |

The replica then never holds a state that contradicts its own earlier answer, and the earlier build brings it back. A record whose entry is not in the log is ignored, which covers an emptied disk, a snapshot and a restore.
`TestReplayByAnEditedBuildChangesNoConfirmedResult` failed without it. **Left:** a power loss can lose up to 30 s of that file, and a sync per block would double the disk's operations.
[A record of the build](../bugs/applications/edited-build-after-a-power-loss.md) closed that later, with a narrow form of the refusal below.

No rule closes that for free. If nothing durable follows a block's execution before its answer, then after a power loss the disks are the same whichever result was given. A new build then either replays unchecked, or is refused unchecked.
So the choices are a third write in series before each answer, where the second already [triples p99 on a slow disk](../measurements/one-large-machine.md), or an outage for every upgrade that a power loss interrupts.
A sync each second would only shorten the 30 s.
