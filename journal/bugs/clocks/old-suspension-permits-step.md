# An old suspension let a new leader follow a step of the clocks

**Found by** the simulator (`block_time`, seed 362 at commit eb617e6a).

**Symptom.** A follower was suspended. Half a minute later it won an election, and followed a step of most clocks that its predecessor had refused. After a suspension of 8 s it followed a step of 4 s.

**Cause.** A reading that proves a stop of the local monotonic clock permits a step of that size for 3 s. Followers exchange no frames, so the first frame of the election proved the old stop again, although the leader's time had corrected it long ago.

**Fix.** Only a comparison with a reading of the last 3 s of local monotonic time proves a stop. A leader has such readings of its followers, and a follower of its leader. A new leader that lacks them still sees that the others know a later time.

**Test.** `TestEarlierSuspensionOfTheNextLeaderPermitsNoStep` fails without the fix.
