# `health` advised repairing the network or a disk of a process that only lacked CPU

**Found by** [a check of the earlier reports](../../reviews/false-reports.md), on real processes. The [first fix](remedies-for-another-cause.md) had covered only partitions, and still named the network.

**Symptoms.** A starved replica gave `unreachable` ("check the network and firewall"), `partition` or `disk_stalled` ("repair its disk"). The remedy of `unresponsive` named only SIGCONT and a restart.

**Cause.** Such a process runs in bursts. It answers one request in time, and misses the next, a ping or a disk job.

**Fix.**

- A process that seems cut off, or whose API alone fails, is probed again. A pair is cut only if it is silent both times, and both ends answer both probes promptly.
- If a process's threads wait for a core for at least 0.5 s per second, and longer than they run, the remedy of these causes is more CPU and another check.
- A replica whose port is open is `unresponsive` also if no process gives a report. That was taken for a firewall.

| Rejected, by argument | Reason |
|---|---|
| Another cause for a starved process | It would hide a real cut or stall on a busy machine |
| No advice on the network from a `RunQueueRatio` of 1 | An almost idle process has that ratio on any busy machine, with waits of milliseconds |

**Measured.** Three ledgers under 500 messages/s. In four phases of 40 s, three processes (twice), a ledger with the relayers, and then all processes ran at the lowest priority on one core, beside 2 to 10 busy loops.
Nine loops ran `health`. One run each:

| Binary | Runs of `health` | Findings of processes that advise repairing the network | The disk | A revocation | Runs over 10 s |
|---|---|---|---|---|---|
| e2c397d6 | 237 | 9 | 1 | 0 | 0 |
| With the fix | 236 | 0 | 0 | 0 | 4 |

With one busy loop, in which the processes answer more often, 167 runs of the fixed binary had no such advice either.
But 15 of their findings quoted the SDK's error that a replica's certificate "may be revoked", because too few replicas had answered a poll. Both SDKs now say that the replica "cannot be checked against the revoked certificates".

**Tests.** `TestStarvedProcessGetsNoAdviceToRepairItsNetworkOrDisk`, `TestNetworkFaultIsReportedOnlyIfASecondProbeConfirmsIt`, `TestReplicaWithAnOpenPortIsUnresponsiveAlsoIfEveryProbeTimesOut`
and `TestStarvedPeerDoesNotExplainTheCutsToOthers`.

**Cost.** A real partition takes 2 s longer to report, and a suspect that does not answer again takes 5 s more. Time that a hypervisor steals is no wait for a core, so only the second probe covers it.
