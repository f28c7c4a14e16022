# A challenge window passed while the receiver was down

Found by a model tester (evidence and API). The design review found the same for a restore that brings back a claim which a lost block challenged.

**Symptom.** A forged claim just before an outage of the receiver was mature at its end, and its batch was accepted before any challenge.

**Cause.** The window counted block time, which includes outages.

**Fix.** Under rules version 3, the link's record sums the gaps between its transactions that exceed three heartbeat intervals, and each claim stores that sum at its start.
Watchers submit heartbeats while a window is open. A restore of the receiver restarts every window. A relayer whose batch is refused twice with `window_open` asks for the maturities again.

These alternatives were rejected by reasoning, not built:

| Alternative | Why not |
|---|---|
| A new leader reports the outage as a clock step | It misses a pause, a stalled disk and a stopped ledger. The steps' total also grows for as long as they recur within a window, until each restarts all windows |
| Empty blocks as the heartbeat | The next one is scheduled when the last is applied, so outages below the finality delay would be invisible |
| No deliveries for some seconds after an election | It delays every failover, and a short window may still have passed |

**Tests.** `TestOutageOfTheReceiverMaturesNoClaim`, `TestRestoreOfTheReceiverMaturesNoChallengedClaim`, `TestDeliveriesResumeAfterAnOutageOfTheReceiver`,
`TestLinkStateUnderRulesV3`, and the planted bug `outage_counts_towards_window`.

**Cost.** Waiting batches are late by the outage's length. With the default window, a link without claims gets up to one heartbeat per second until its last window ends.
A gap of up to three intervals, 6 s of the default window and 1 s of a window up to 4 s, still counts in full.
