# A member that was declared lost never rejoined

**Found by** a model tester (hangs), on 54749450.

**Symptom.** After `host replace h5 n5 --also-lost h4`, or an interrupted `host replace`, the repaired host's replicas stayed `recovering`. With two more hosts down, 3 of 5 replicas ran and every send failed.

**Cause.** The survivors dropped the member's frames until their own restart or a new generation, which only a finished replacement gives.

**What the exclusion protects.** A poll that ends without member X restores the polling member's promises from the other answers. That fails if X still holds an acknowledgement or a vote that this member has forgotten, and completes its majority with a survivor that has already answered.
Only a leader or a candidate holds those. Whatever else X has done counts as an empty disk, for which the poll requires originals in every majority.

| Option, all by reading | Result |
|---|---|
| End it once the ledger has a leader | The command repeats the declaration after the election, so it would apply again. A survivor may also still follow X |
| End it for an unknown incarnation | A restarted survivor knows none, so the earlier process of X looks new too |
| End it on a poll or a pre-vote of X | The frame may be older than the declaration, and a candidate sends pre-votes too. A survivor that misses the few polls would exclude X permanently |
| A third step of the command | Fails for an interrupted command |
| A probe that X answers only while it is neither leader nor candidate (chosen) | Works for a new process and for one that was cut off, at each survivor separately |

**Fix.** A survivor answers a frame of an excluded member with a probe, at most every 50 ms: a poll whose round encodes the monotonic time. An answer to this incarnation within 2 s ends the declaration.

**Why no block is lost.** The probe is sent during the exclusion, so X held no promise at a moment after the declaration. It can collect new ones only in a new term, from processes that remember them.
X then is a member that has restarted on a disk of any age, or a follower, and the recovery rule covers both. Every poll needs its answer again. Rollback detection is unchanged: a new process of X does not count as running.
One case is outside this argument: X runs during the command, is readmitted, wins an election, and a survivor acknowledges it, returns to an old disk and is told of the loss, all between two requests of one round of the command or within the 2 s of a probe.
The command refuses to start while X answers, and an old disk that looks like an original is outside its promise anyway. The rule has no Spin run, and the simulator declares no losses.

**Tests.** `TestMembersThatWereDeclaredLostRejoin` (intact and empty disks, and a survivor that misses the return), `TestExclusionLastsWhileTheMemberLeads`. The tester's script passes in its three variants.

**Cost.** No new frame kind. A returning process of 54749450 or earlier would answer a probe as a leader too, so it gets none and stays excluded until it is upgraded (`TestKnownIssueLostMemberOfAnEarlierReleaseStaysExcluded`). Its answer to a poll does not show whether it leads, so no rule of the survivors can readmit it safely. A survivor that hears X first as the leader excludes it until that term ends.
