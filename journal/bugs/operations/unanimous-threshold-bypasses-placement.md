# A unanimous threshold let every host stop a group

**Found by** a model tester (the operator's tools).

**Symptom.** With four validators on four hosts, `profile rotate --threshold 4` exited 0. With one host down, no message executed.

**Cause.** `checkThreshold` looked only for a host with several members.

**Fix.** It also refuses to raise a threshold to the group's size, unless the network has no hosts file. A topology may still ask for such a group.

**Test.** `TestUnanimousThresholdIsRefusedOnSeveralHosts`.
