# A ledger that loses final blocks

## The problem

The recovery rule compares a replica with its peers, so it cannot see that a majority of the disks is old. A ledger that restarted from
one backup went on as if nothing had happened: it reused message IDs, executed messages again, and `health` passed.
`TestRolledBackLedgerStopsUntilItIsRestored` shows it on 2c549c8, where a rolled-back source, hub and destination all accept a send.

## Detection

| Question | Options | Choice |
|---|---|---|
| What is evidence? | A neighbour's cursor; a new statement with the state digest; a certified checkpoint | The checkpoint. A cursor is the neighbour's word. A checkpoint's time already tells two chains apart, and the relayer has its certificate on every protocol |
| Who compares? | Each replica, locally; a transaction | A transaction. A local stop would end with a restart while the neighbours are down. In `Apply` the log is the read barrier, because a checkpoint is signed before any transaction can contain it |
| Who asks? | The relayer; the leader | The leader, because relayers are not trusted and may have restarted with it. A running relayer shows its certificate too |
| When does a leader wait? | After every election; after its own start; when no majority has kept running | The last. The first adds 5 s to every failover while a neighbour is down. The second misses a lagging replica that never stopped and wins |
| How often do witnesses get a checkpoint? | With each batch; by polling the head; pushed once a second | Pushed. The first adds a certificate check to every committee batch. A polled head never rests, because retaining a checkpoint makes a block |

By calculation, each direction between two active neighbours costs at most one certificate check per replica and second while one relayer
serves it. The cost was not measured under load.

## Restore

Counters jump by 10¹³ per incarnation. A field in the ID would have changed every format, both verifiers and every client's parser. The jump
costs a restored ledger up to 6 bytes per counter, and others nothing. It is decimal so that an ID shows its incarnation. Resuming at the
neighbours' highest sequence would keep IDs small, but an ID that a client saw need not have reached any neighbour.

A destination cannot learn what its lost blocks executed, so each source certifies where its streams ended when it learned of the restore.
Messages sent during the outage are then unknown too, although they cannot have run. Telling them apart needs the time of the last lost
block, which nobody can certify.

Callbacks of messages in the backup run again, since their writes were lost, but may not send. Skipping them would lose refunds, and letting
them send would repeat messages under new IDs. A transaction does not say when it was signed, so the ledger refuses whole producers. It cannot
recognise an idempotency key that only a lost block had. [outcomes-review.md](../reviews/outcomes-review.md) adds first transactions and lost attempts.

Outbound channels keep their chain of predecessors. Closing them was considered: it would miss those that lost blocks opened, and would
stop an application with a fixed channel name for good.

## What failed

- A witness first kept the newest checkpoint and one that it replaced once a minute. In 4 of 300 simulator seeds a ledger that could not
  reach its witnesses passed its lost heights, both checkpoints were replaced, and it never stopped. A witness now keeps the checkpoints
  before the last four gaps in block time, and the wait for witnesses always leaves such a gap.
- The guess that the wait precedes every new block was wrong. A deposed leader's uncommitted blocks are committed by the next election, before
  any evidence can be. The simulator showed reused IDs from them. Outcomes still bind digests, so none was false; the manual lists the limit.
- A lagging replica that became leader counted a peer as running because it had not heard of its restart, and did not wait (one seed
  in 1,600). A leader now counts only the peers that have responded in its term.
- Restoring twice from one backup would start incarnation 1 twice, because the ledger installs the old revision by itself. A stop therefore
  ends only with an incarnation above that of its evidence.
- Watchers challenged the claims of lost blocks after a restore. Claims of earlier incarnations now count as passed.
- The new frames shifted the schedule of `TestRelayerBacksOffWhenSubmissionsVanish`, which then counted 145 submissions for a limit of 100.
  Only 5 were checkpoints: a standby sent its whole queue twice. The window is now 16 after a loss or a takeover.
