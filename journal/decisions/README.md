# Decisions

One file per design decision: the problem, each option with its numbers, and the choice.

- ["Not now"](deferral.md)
- [A backup of a serving ledger, and its restore](online-backup.md)
- [A budget per block and a share per client](budgets.md)
- [A case for each rule](rule-cases.md)
- [A default test run of under 10 minutes, and a shorter CI](test-suites.md)
- [A distant replica catches up at the speed of its link](snapshot-catch-up.md)
- [A hub's links are divided among relayers](relayer-shards.md)
- [A leader verifies its deliveries in one batch](deferred-checks.md)
- [A ledger on copied disks](copied-disks.md)
- [A ledger that is behind catches up](catching-up-with-witnesses.md)
- [A ledger that loses final blocks](rollback.md)
- [A move that omits a handover](omitted-handover.md)
- [A permanent refusal stops its ordered channel](permanent-refusals-fence-a-channel.md)
- [A restore releases copies once](restore-permit.md)
- [A second verifier, and the TypeScript client](typescript.md)
- [A seeded simulator on the production code](simulator.md)
- [A source that is behind, and a slew of most clocks](clock-lag-and-slew.md)
- [A status says only what the ledgers know](status-says-only-what-is-known.md)
- [A status that any host can ask any process for](status-protocol.md)
- [A witness without a leader](witness-without-a-leader.md)
- [Allocation and idle work in the gateway](gateway-allocation.md)
- [Application versions](application-versions.md)
- [Apply a block when it is final](apply-at-finality.md)
- [Archive and metrics](archive-and-metrics.md)
- [Backlogs, resends and their pace](backlog-pacing.md)
- [Block time, and the cost of a block](block-time.md)
- [Bounding what stolen keys do to an honest peer](stolen-keys.md)
- [Budgets for API requests](api-budgets.md)
- [Consumer groups](consumer-groups.md)
- [Disk writes: references into the log](disk-writes.md)
- [Disputed payments, and blocks that a migration requests](lending-disputes-and-migration-deadlines.md)
- [Early ordered messages, and the pace of a backlog](early-messages.md)
- [Every list is complete or says that it is not](complete-lists.md)
- [Fault injection on real processes](fault-injection.md)
- [Fewer signature checks at forwarders](forwarded-covers.md)
- [Finding messages by sender, time and verdict](message-search.md)
- [Flow control at the source](congestion.md)
- [Followers forward a busy leader's blocks](replication-fanout.md)
- [Following outcomes, and waits without polling](outcome-log.md)
- [Hash-linked checkpoints](hash-linked-checkpoints.md)
- [Individual against threshold signatures](signatures.md)
- [Keyed sends that share a transaction](keyed-sends.md)
- [Keys, channels and counters after a restore](restore-refusals.md)
- [Launcher and process layout](launcher.md)
- [Moving the sequencer](moving-the-sequencer.md)
- [Naming the cause of a fault](diagnosis.md)
- [No file starts a ledger on another host](first-start.md)
- [Offline proofs](proofs.md)
- [One state machine per ordered channel](ordered-channel-state-machine.md)
- [Optimistic claims](optimistic-claims.md)
- [Ordered channels without permanent state](channels.md)
- [Ordered submission and failover in the SDK](client-failover.md)
- [Outcomes bind messages](outcomes-bind-messages.md)
- [Overload on one machine](overload.md)
- [Payloads: carried or referenced by hash](payloads.md)
- [Placement by fitted costs](placement-by-cost.md)
- [Placement by measured costs](placement.md)
- [Porting the block schedule and entries of several blocks](block-schedule-port.md)
- [Reading the cause of a tail: stages, scenarios and the load generator](stages.md)
- [Reads at peak](reads.md)
- [Real two-core machines](small-machines.md)
- [Refusal at the source](refusal-at-the-source.md)
- [Saturated machines](saturated-machines.md)
- [Registry rollouts](rollout.md)
- [Replacing a hub's leader within a second](busy-leader-failover.md)
- [Replacing a hung leader in 0.4 s](leader-failover.md)
- [Replacing and draining a host](host-replacement.md)
- [Replicas whose states differ](divergent-replicas.md)
- [Retiring a ledger](ledger-retirement.md)
- [Retry state per lane, not per message](retry.md)
- [Roles leave busy and slow machines](leader-balancing.md)
- [Roles leave busy and slow machines](load-balancing.md)
- [Roles, cursors and moved ledgers](client-access.md)
- [Routing and resending by the state of links](routing-by-link-state.md)
- [Runs on many machines](multi-machine.md)
- [Scheduling 384 processes on 32 cores](scheduling.md)
- [Short proofs](short-proofs.md)
- [Splitting the gateway into packages](gateway-split.md)
- [Splitting the replica into packages](replica-split.md)
- [Spreading load over paths of nearly equal floor](path-spreading.md)
- [State commits that delay log appends](commit-bursts.md)
- [Steps of most clocks](clock-steps.md)
- [Storage: recycled log segments, and queue records outside the LSM tree](storage.md)
- [Sublinks and receiver pacing](sublinks.md)
- [Tables for long-lived keys](key-tables.md)
- [Telling every source which links have stopped](link-state.md)
- [The archive joins histories only by comparison](archive-compares-checkpoints.md)
- [The cost of many revisions and hosts](many-revisions.md)
- [The explorer](explorer.md)
- [The format of batches and receipts](evidence-format.md)
- [The log and the queues against libraries](storage-libraries.md)
- [The memory of a state commit](commit-memory.md)
- [The port of the agents' traffic, the transactions' timing and the producers' ticks](agents-port.md)
- [The port of the runtime, and a relayer's flush](runtime-port.md)
- [The port of the storage redesign](storage-port.md)
- [The recovery rule](recovery-rule.md)
- [The relayer](relayer.md)
- [Ticks that follow the load](adaptive-ticks.md)
- [Transport: CPU per frame](transport.md)
- [Wake-ups, polls and the agents' cost](wake-ups.md)
- [What an agent may rely on](agent-requests.md)
- [When a leader closes blocks](block-schedule.md)
- [When an overflow group may move a blocked message](blocked-messages-and-dead-paths.md)
- [Whose data directory it is, and what on it is durable](directory-identity.md)
- [Writes are scoped by incarnation, not by date](writes-are-scoped-by-incarnation.md)
- [apptest and the applications](apptest.md)
- [Changing a network from a topology](topology-apply.md)
- [Which followers sign](choosing-signers.md)
- [Relayers race for a late link](relayer-races.md)
- [A late ledger bounds and divides its batches](batch-window.md)
- [One rule for the start of a limit](one-limit-rule.md)
- [Undone: a source queues the burst above a link's rate limit](link-rate-limits.md)
