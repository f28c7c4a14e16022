# Launcher and process layout

Problem: one command must start, list and stop about 400 processes on one machine, and never signal a stranger's process.

## Knowing what runs

- PID files: stale after a crash, and a zombie or a reused ID looks alive. Adding the start time needs /proc.
- flock: tells that somebody runs, not who.
- Chosen: a POSIX record lock. F_GETLK names the holder, and the kernel drops the lock at exit. The cost is that a process killed a
  moment ago still holds it, so `up` looks a second time after 200 ms if anything was running.

Only the chosen option was built. Fallowmere (384 processes) on 32 shared cores, one run: init 0.8 s, first up 2.2 s, ps 0.2 s,
rolling restart 20 s, down 0.4 s, second up 1.4 s. Idle over 8 s, beginning 5 s after up: 1.44 cores; RSS summed to 13.1 GB, of
which 4.1 GB was anonymous memory.

## Initial data directories can be copied

A formatted directory lets a replica vote without recovering. A bundle used twice, on a replaced machine, would forget votes.
`bundle --replacement` leaves the directories out. As a second guard, a replica with the mark first asks its peers, and drops the mark
if any is past term 1. In the run above, 23 of 334 replicas started late enough to take that path. A partition defeats the guard.

## Layout mistakes

- Spreading each relayer's standby duty over all other relayers made the conflict graph too dense: fallowmere could not be placed on 4
  hosts. Standbys now form a ring.
- A hub threshold of 2.5 times the mean link count missed hub-b (19 links, mean 8.9). It is 2.

GOMAXPROCS and the heap floors in internal/node/resources.go are estimates; they were not compared with alternatives.
