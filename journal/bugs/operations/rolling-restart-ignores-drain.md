# A rolling restart counted a drained host as ready

**Found by** a model tester (operations). The drained host stopped during a restart on another host, so three of five replicas were down, and the restarted one then waited for all members until the maintenance ended.

**Cause.** A drain checked for pending restarts, and a restart did not check for drains.

**Fix.** A drained member counts as stopped, unless it is on the restarted process's host, whose loss the drain has checked. Each side announces itself before it asks, so one of two concurrent commands sees the other.

**Test.** `TestDrainedHostStopsAndIsReplacedWithItsAgents` has the refusal, and failed without the fix.

**Cost.** A rolling restart of the other hosts needs `host resume` first, if a group tolerates only the drained members.
