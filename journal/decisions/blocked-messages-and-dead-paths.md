# When an overflow group may move a blocked message

**Problem.** `moveBlockedMessages` ran before an overflow group counted a failure. On a dead hub every overdue message follows an unsettled one, so
all were moved, the group kept its route, and messages expired beside a working path.

The first fix moved nothing without a recent outcome over the group's path. An idle path has none either: after a pause of 5 s, the group took a
blocked message for a failure, left its working path for a dead one, and delayed its other channels.

All numbers are from virtual time. "Dead hub" is 12,000 messages on 63 to 200 channels with timeouts of 60 s and 12 s, in 12 variants. "Pause" is
the highest latency of the other channels, over 5 offsets of the blocked message in the pause.

| Without a recent outcome, a message stays | Dead hub: not executed | Pause |
|---|---|---|
| Never (rules version 3) | Up to 2,286, in 8 variants | 1.0 s |
| Always | 0 | 21.3 s |
| Unless it is the group's only one | 0 | 21.3 s |
| If its predecessor's group has the same route now | Up to 830, in 6 variants: that group fails over first | 1.0 s |
| **If its predecessor's first attempt took the same path** | 0 | 1.0 s |
| (No message is ever moved) | 0 | 8,025 messages still wait after 30 s |

The chosen rule keeps a message only if one failure would explain both delays. In 60 random loads with a dead hub (steady, sparse and in bursts), rules
version 3 left messages unexecuted in 24, and both "always" and the chosen rule in none.

**The tests that could not fail.** Both tests of blocked messages passed with the function disabled. A blocked message harms the others only when one
of them needs a resend, and neither test lost any. They now lose one. Two attempts at that were wrong: with a loss on every channel one test still passed without the function, and after
a pause the new channel gets a group of its own.
