# A poll proved the uncommitted block of a resumed leader

**Found by** a developer, by reading.

**Symptom.** In a simulated group, rolled-back followers accepted the uncommitted block of a leader that had been suspended. They restarted before the
next election, and the restore kept that block.

**Cause.** The leader ignored their acknowledgements, but the poll found the block on a majority in its own term. That needs a first probe that
arrives after the follower's poll: none of 200 seeds showed it with ordered frames, and one with 10% reordered.

**Fix.** A leader sends no entries to a started follower until it has confirmed that follower.

**Test.** `TestPollProvesNoBlockOfAResumedLeader`.

**Cost.** None measured. The leader already ignored the responses to those appends.
