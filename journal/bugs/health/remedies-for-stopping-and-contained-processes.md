# Reports of stopping processes, containers, pending links and retired replicas

**Found by** [a review of the remedies](../../reviews/remedies-of-hangs.md), and the last by reading the code.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `health` said of a stopping process that "this client is revoked" | It concluded that from the end of a connection | It probes again after 200 ms. The port of a stopping process is then closed | `TestConnectionThatEndsWithoutAReportIsARefusalOnlyOfARefusedClient` |
| The same, with over 32 probes of one client in progress (by reading) | A process closes those too | If it answers a status request with the newest revision, it accepts the client, and the cause is `overloaded` | The same |
| No finding for a link that waits for `registry resume --keys-installed` | Nothing read `Link.Pending` | The cause `activation_pending` | `TestRemedyForAPendingLinkActivatesIt` |
| `up NAME` was the only remedy for a stopped container | Only its own volume shows that a process runs in a container | For a process that does not run from the observer's directory, the remedy names the host, and the restart of a container | `TestRemedyForAStoppedContainerRestartsIt`, `TestRemedyForALocalProcessNamesNoContainer` |
| `restart --rolling` stopped a retired ledger's replica, failed to start it, and said nothing. `up` hid a failed start too | Such a replica [must not fail the command](../registry/retired-ledger-blocks-rolling-restart.md), so its error was dropped | A warning with the error | `TestFailedStartOfARetiredReplicaIsReported`, `TestRetiredLedgerWithLostDisksFailsNoUpOrRollingRestart` |

**Measured.** Three loops ran `health` beside 18 rolling restarts of three ledgers, one run each:

| Binary | Runs of `health` | "this client is revoked" | `unreachable`, which advises checking the network |
|---|---|---|---|
| e2c397d6 | 487 | 260 | 96 |
| With the second probes | 417 | 0 | 193: they reached the restarted process, and the API's error was from before |
| And a replica that started during the check is `recovering` (`TestNetworkFaultIsReportedOnlyIfASecondProbeConfirmsIt`) | 396 | 0 | 0 |

An explicit refusal on the transport port was rejected: processes of earlier releases would still only close the connection.
`activation_pending` has the status `ok`, like `version_inactive`, so that `health --strict` can precede the activation.
The send's own error still says "add a link". A block computes that text, so a change needs a rules version.

**Cost.** 200 ms and up to two more connections for each process that closes a probe.
