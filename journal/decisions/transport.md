# Transport: CPU per frame

## Problem

About 450 processes share 32 cores and are expected to exchange about 100,000 small frames a second. That is about 220
frames a second per process, so a process is usually idle when a frame arrives. Every 10 µs per frame costs one core.

## Method

`go test ./internal/transport -run xxx -bench RoundTrip` runs an echo server in a separate process and divides its user and
system time by the frames that it received and returned. An in-process ping-pong would never let the Go runtime go idle.
The machine is a 32-core Firecracker VM with a load average of 2 to 4. Each option changes one thing in the chosen design.
The options ran alternately, three times for 2 s each. Cells are the range of the three runs, in µs of CPU per echoed frame.

| Option | GOMAXPROCS | 200 B, 1 ms apart | 200 B, back to back | 200 B, bursts of 16 | 64 KiB |
|---|---|---|---|---|---|
| **Chosen** | 1 | 83-93 | 54-59 | 4.1-4.4 | 217-229 |
| **Chosen** | 2 | 82-91 | 57-60 | 4.0-4.6 | 248-258 |
| A. Ordinary system calls | 1 | 151-176 | 107-109 | 7.5-8.6 | 316-340 |
| A. Ordinary system calls | 2 | 147-170 | 98-116 | 8.5-8.8 | 335-361 |
| B. Channel to an event loop | 1 | 89-93 | 59-62 | 4.0-4.9 | 227-242 |
| B. Channel to an event loop | 2 | 150-187 | 96-107 | 7.5-7.6 | 289-310 |
| C. One flush per received frame | 1 | 80-94 | 23-60 | 13.4-14.7 | 231-246 |
| C. One flush per received frame | 2 | 86-98 | 37-57 | 13.1-14.2 | 241-271 |
| Reference: blocking Python echo, no TLS | | 54-71 | 34-42 | | |
| Chosen, both processes on one core (one run) | 1 | 48 | 17 | 1.3 | 99 |
| Reference, both processes on one core (one run) | | 22 | 13 | | |

- **A** is `unix.Syscall` instead of `unix.RawSyscall` in `socket_linux.go`, which is what `net.Conn` does. It nearly doubles
  the cost. The explanation, from the runtime's design and not from a trace: entering a system call wakes the monitor thread
  (sysmon) if the process was idle, which is a second thread wake-up per frame. Non-blocking sockets do not need it.
- **B** is `Post` instead of `runEvent` in `receiveFrames`. The hand-off costs little with one processor, and 70% or more
  for small frames with two, where it can wake a second thread.
- **C** is `readFrames` returning after one frame. Delivering all buffered frames before one flush gains 3 times on bursts.
  The two low back-to-back values of C (23 and 37) are outliers near the one-core figure; their cause was not checked.

## Consequences

- The cost is the wake-up of an idle process and of an idle virtual CPU, not TLS or framing: a frame costs 55 to 90 µs alone
  and 4 µs in a burst. The transport is within about 1.5 times of a bare socket echo. A custom epoll loop could gain at most
  the remaining third, and was not built.
- 100,000 separate wake-ups a second would take up to 5 to 9 cores. What helps further is fewer wake-ups: send everything for
  one peer in one event, and align periodic timers.
- `Post`, `Offload` and any ordinary system call (file I/O, logging, the HTTP API) still pay the costs of A or B.
- While sysmon sleeps, nothing preempts a goroutine until the next Go timer is due. A flooded reader therefore yields and makes
  an ordinary read after every 16 reads without a wait.

## Other decisions

- **Writes.** The goroutine that ran the event writes, without blocking. A goroutine starts only when the kernel's buffer is full.
  Output buffers are pooled. Up to 32 MiB wait per peer; further frames are dropped.
- **Memory.** One end of a connection holds 23 KB of heap and stack after small frames and 62 KB after a 100 KB frame (870 ends
  measured), because `crypto/tls` never shrinks its input buffer. Connections idle for 5 to 10 minutes are closed.
- **Handshake.** A connection costs 2.6 ms of CPU, both sides together. Session resumption is off, so every connection checks
  the current certificates.
- **Simultaneous dials.** Keeping both connections is simpler, but doubles memory and keep-alive probes. Closing one after use
  loses frames. Instead the hello decides before any frame is sent (`isSuperseded`).
- **Restart.** Refused dials back off from 10 to 100 ms. A restarted peer had its first frame after 7 to 95 ms (six restarts).
- **Reading until EAGAIN.** Skipping the last read after a short one saves a system call, but with edge-triggered polling it can
  miss a FIN that arrives with data, which is the hint that speeds up failover. Not built.
- **Power loss.** Keep-alive started after 3 s ([now 30 s](../measurements/packets.md)) and `TCP_USER_TIMEOUT` is 5 s. The detection time has not been measured, because
  loopback does not lose packets.
