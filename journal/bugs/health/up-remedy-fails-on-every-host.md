# The remedy for stopped replicas worked on no host

**Found by** a model tester (operator tools), on d6840f4.

**Symptom.** `health` printed one `up` command with the replicas of four hosts. Each host refused it.

**Cause.** Processes with one symptom shared one command.

**Fix.** A remedy with `up` is given once per host.

**Tests.** `TestRemedyForStoppedReplicasWorksOnTheirHosts`.

**Cost.** A longer remedy.
