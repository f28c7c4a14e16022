# A message waited 15 s on each of several dead paths

**Found by** the simulator: seed 32788 of d2f514fb failed `slow_settlement`, with 61.75 s after the last fault. The code is the same in 4201d2d8.

**Symptom.** A restored source had four paths to a destination, and the first links of the three preferred ones were halted. Two messages took each of them in turn, for 20 s each.

**Cause.** The source's own outage had been a fault of all its links, so each stop in the next minute was a relapse, which is a sign of delay and holds the messages for 15 s.
An idle link reports no stop, and nothing was sent over the next path during that wait. The waits thus added up.

**Options.** Waiting only once per message would resend a backlog at once from one overloaded path to the next, which the wait is there to prevent. It was not built.

**Fix.** Under rules version 5, a group whose flight waits also probes its route, unless that has a recent answer. Dead paths are then reported during the first wait.
With the change in force from the last fault on, which keeps the seed's schedule, the seed settles after 22.75 s.

**Test.** `TestMessageWaitsOnceForSeveralDeadPaths`.

**Cost.** One more probe per stream and round, at most every 3 s, while messages wait and no other traffic takes the route.
