# A second link went live before its signers existed

**Found by** a model tester (several hosts), on ea271bc.

**Symptom.** The second of two `link add` commands activated its link at once, and messages over it expired.

**Cause.** Only processes that the same command added deferred the activation.

**Fix.** A link stays pending if one of its replicas, relayers or signers on another host was added by a revision, serves no activated link, and does
not listen.

**Tests.** `TestLinkWaitsForTheProcessesOfAnEarlierChange`.

**Cost.** None.
