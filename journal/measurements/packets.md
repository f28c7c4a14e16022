# Packets on small machines

## Problem

On 16 two-core machines the kernel took nearly as much CPU as the product ([where the time goes](where-the-time-goes.md)). How much of that follows the number of packets, and which packets can go?
The goal was half of the packets, system calls and context switches, without more latency or slower detection of failures. **It was missed: the packets fell by about a sixth.**

## Method

The reference network ran on 16 two-core virtual machines with a 15 s window, and the generator on a further one. Their traffic crosses user-space tunnels on the same cores. A temporary patch counted
the socket writes by their frames, and fixed the ticks, because the governor spends any saving on shorter ones. Each figure covers 20 s, and all 16 machines. Packets are those that enter a tunnel.
The runs ended 18 to 25 s after the load, before two windows had passed, so every audit lists `no_outcome`. None of those that were read listed another rule. p99 is that of the messages without a window.
Single machines had up to 55% of stolen time, differently in each run, so counts are reliable and latencies are not.

## What the kernel does

`perf record -a -g` on one machine, in percent of its time, at the end of an overload of 30,000 messages/s, on 54749450:

| Part | % |
|---|---|
| The product's own code | 45.8 |
| The tunnel and the kernel threads of its virtual device | 16.3 |
| Interrupts and received packets, during the product's time | 2.9 |
| The product's socket writes; reads; `epoll_pwait` | 1.8; 1.0; 1.1 |
| Its page faults | 3.4 |
| Its file reads and writes | 2.5 |
| Its `futex`, `nanosleep` and `timerfd_settime` | 0.5 |
| Idle | 16.3 |

The cost is outside the product's processes, and follows packets much more than bytes. From 3,000 to 15,000 messages/s the bytes tripled, the packets grew by 15%, and the tunnel's CPU by 11%.
At 3,000/s, 7 of 16 busy cores were outside the product: about 200 µs per packet. A bare TCP acknowledgement costs as much as a frame. Of 280,000 context switches per second, the product's threads made 55,000.

Those threads are near their minimum. On 14 ledgers on one machine, 6,300 writes per second went with 8,900 switches: 6,000 in the poller, 1,900 in Go's monitor thread, 650 in disk calls,
300 preemptions and 20 for idle threads. Of 48,000 system calls, 12,700 were `epoll_pwait`, 11,400 reads, 6,300 writes, 5,500 the new `setsockopt` and 3,000 `timerfd_settime`.

## The count

Per second at 3,000 messages/s with 88 ms ticks, on 3ab3c9a7. It had about 775 certified blocks per second, and 35,000 packets.

| Writes | Kind | Needed |
|---|---|---|
| 4,200 | Requests to five attestors, and their signatures | Per block |
| 3,250 | Deliveries, claims, cursors and 530 checkpoints for witnesses | 2,300 per block |
| 2,950 | The API's answers, events, heartbeats and window updates; the generator wrote 1,275 more | 2,700 of both per block |
| 2,700 | The state of links | 1,060 at 500 ms |
| 2,700 | Raft's heartbeats, commit notices, read rounds and load reports, with their responses | At 200 ms |
| 2,650 | Agents' polls, all replies, and keep-alives | At 400 ms to 2 s |
| 2,400 | Validators' signatures, and 200 requests | 2,100 per block |
| 1,100 | Publications | 980 per block |
| 800 | Appends and their responses, with one fsync per append | Per entry |

A certified block needs about 17 writes, or 13,000 per second. The periods of failure detection need about 7,000 more. TCP adds an acknowledgement to each one-way frame and to each exchange, unless a frame
goes the other way within 40 ms. So the minimum with these protocols and TCP is about 27,000 packets, and half was out of reach.

## Each change by itself

| Change | Gain |
|---|---|
| TCP keep-alive after 30 s instead of 3 s (997896fd) | Probes fell from 750–2,750 to 5–110 per second, and each has an answer. They were 4,900 of an idle network's 12,800 packets |
| Hints follow one tree per origin (81192641) | Link-state writes at 3,000/s fell from 2,470–3,580 to 1,230–1,440 |
| Delayed TCP acknowledgements (8eaa13d9) | 18% fewer bare acknowledgements and 6% fewer packets on 14 ledgers, side by side, twice. CPU (1,836 and 1,829 millicores) and p99 (156 ms) were equal on loopback |
| One write per streamed message (316204a4) | 2.7% fewer packets on 14 ledgers at 4,000/s, side by side, once |
| Window updates wait for the next response (70971f62) | 3.5% in that run |
| Entries 240 ms apart | See below |

**Keep-alive** only removes silent connections, since an actor that waits has a timeout. After a host's power loss, such a connection now lasts up to 35 s instead of 5, and loses the first frame that is sent on it meanwhile.

**The tree** carries only changes of hints and load. Faults still go to every neighbour at once, and so does everything while a link is unreachable.

**Delayed acknowledgements** could stall a sender whose congestion window is four segments, as BBR's was on 5 of 209 busy connections. `experiments/delayed-acks` refuted that for one-way streams of 40 and
150 frames per second: the kernel acknowledges every second small segment anyway, and p99.9 was 6.4 ms against 6.6. A counter of our own gained nothing. It was not run with packet loss.

### Entries

A busy log's entry spans 310 ms less one tick. With 280 ms ticks almost every block, interim ones too, had its own append, fsync and `Prepare`. These runs alternated on one network at 30,000 messages/s with those ticks:

| Least gap between entries | Append responses | Packets | Busy cores | p99, ms |
|---|---|---|---|---|
| None | 1,319; 1,316; 1,310 | 32,400; 32,600; 31,700 | 21.6; 21.7; 21.1 | 1,418; 1,687; 1,654 |
| 240 ms, at most half of the longest span (3c27cb8d) | 681; 680; 669 | 30,900; 30,600; 30,800 | 20.7; 20.1; 19.9 | 744; 736; 781 |
| **240 ms, from a finality delay of 780 ms** | 858; 825; 833 | 31,000; 30,900; 31,500 | 20.4; 20.3; 20.5 | 698; 745; 1,103 |

Stolen time was 0.5 to 1.7 of 32 cores, and the generator's lag 2 to 188 ms at p99. The network's first run, without a gap, had 22.7 cores and 997 ms.
The second rule was as good here. But two earlier runs of it on new networks had late commits at `hub-b`, whose finality delay is 450 ms, and a p99 of 8 to 9 s. I did not find the cause, so the hubs keep their slack.

## Together

The later build has the first five changes and the forwarded appends. Each run was on a new network.

| Per second | 54749450 | The later build |
|---|---|---|
| 3,000/s, 88 ms: packets | 36,800; 35,100 | 29,300; 29,000 |
| Context switches | 295,000; 308,000 | 276,000; 285,000 |
| Busy cores | 16.9; 15.5 | 14.6; 15.3 |
| p99, ms | 364; 250 | 305; 251 |
| 30,000/s, 280 ms: packets | 45,400; 35,200 | 31,100; 30,900 |
| Context switches | 293,000; 313,000 | 286,000; 294,000 |
| Busy cores | 24.3; 21.4 | 21.0; 21.4 |
| p99, ms | 22,282; 824 | 3,629 (the generator lagged 2.2 s); 982 |

So a calm network saves 12 to 20% of its packets. Its gain in CPU is within the noise. The first run at the peak shows what the tree is for: a late network flooded 5,700 link-state frames per second.

## Refuted or not built

| Option | Result |
|---|---|
| Hold attestors' requests for up to 10 ms while earlier ones are unanswered (`experiments/attestor-batches`) | 4 to 5% fewer requests, where I expected 35%. Not kept |
| Datagrams with acknowledgements of our own | Would remove about 9,000 packets, or 7% of the CPU here. It needs encryption, ordering, retransmission and a fallback for firewalls, and the gain is probably far smaller without tunnels. Only for signatures and link state: 3,700 |
| A longer delay of acknowledgements | Linux bounds it by the larger of 40 ms and the round trip |
| Raft heartbeats every 300 ms, or without responses | 1,260 or 600 packets, for less tolerance of stalls or older read leases |
| Standby relayers that poll every second tick while a link advances | 420 packets. Optimistic links always look behind |
| Witnesses' checkpoints in a delivery's write | 700 packets, for 15% more certificate checks or older evidence |
| Cursors every 10 s | 500 packets, for larger outboxes |
| The SDK holds its window updates; an answer shares an event's write | About 1,000 each. Both need a layer above TLS or a further goroutine |

All but the first are calculated.

One run found a network that could not start, because of a mistake in my script. While all ledgers waited, they and their agents sent 60,000 packets per second on 15.6 cores, twice as many as under load.
That may slow the recovery from a total outage on small machines. It was not examined.

## The second count

The question was which frames can go without more latency or slower detection. **Few can: the packets fell by about 3% on real processes, and CPU did not fall measurably.**
The larger gains were outside the steady state: [a new leader's connections](../bugs/consensus/new-leader-connects-to-every-neighbouring-replica.md), and [the agents' searches](../bugs/limits/agents-restart-their-search-for-a-leader.md) while ledgers wait.

On 64 one-core machines, the kernel's share of a machine was 7.8% plus 5.8% per 1,000 segments/s in and out, and 0.09% per MB/s. So a tenth of all segments is about 1% of a machine there.

### What is sent at the peak

Per second at 30,000 messages/s, on 1661b6e1 with `experiments/frame-counts/write-counts.patch`, from 55 to 88 s of one load. Segments are from the sockets' own counters. The second column covers 14 of the 16 machines.

| Writes | 64 × 1 | 16 × 2 |
|---|---|---|
| Requests to attestors, and their signatures | 6,870 | 2,110 |
| Deliveries and claims, unless they share a poll's write | 5,680 | 1,340 |
| Validators' signatures, and requests for them | 3,520 | 1,490 |
| Raft's heartbeats, commit notices and responses, unless they share a load report's write | 2,130 | 1,980 |
| Appends and their responses | 1,430 | 1,400 |
| Publications | 1,770 | 850 |
| Replies to relayers | 1,650 | 1,640 |
| The state of links | 1,190 | 1,130 |
| Witnesses' checkpoints | 530 | 280 |
| **All writes between processes** | **29,100** | **15,300** |
| Their segments with data; bare acknowledgements | 32,000; 12,700 | 16,800; 8,300 |

The API added about 11,000 segments on 64 × 1, in an earlier run: per tick and ledger, one transaction, its answer, three or four pages of events, and one or two writes of the client's window updates.
`hub-a`'s leader had 2,700 segments: 740 with the relayers that deliver to it, 720 with its followers, 420 with neighbours, 350 with the generator, 230 with its own relayer and 215 with proposers.

### Each change by itself

`experiments/frame-counts` now models the bare acknowledgements. Its rows have the reference network at 8,000 messages/s with a 15 s window, after the first minute, as writes plus acknowledgements per second.

| Change | Method | Before | After |
|---|---|---|---|
| The Go SDK's window updates wait for its next frame, as the server's do | The API's segments in the runs below | 1,976; 1,990; 2,007 | 1,663; 1,738; 1,715 |
| Witnesses' checkpoints of all senders at the relayer's phase | Virtual, ticks of 196 ms | 21,140 | About 20,810 |
| A release starts with the receiver's next poll | The same, on the variant below | 20,660 | 20,350 |

**Window updates.** `net/http` has no hook above TLS, so the SDK dials TLS itself and hands it a connection that is no `*tls.Conn`. An `http://` URL would do too, but Go's server gives such a request no TLS state, and replicas that use it directly would not know the client.
An update still leaves if nothing was written for a second, because a replica ends a stream whose reader shows no progress.

**Checkpoints** are as recent as before, and their certificates are checked as often. At the phase of the receivers' polls they saved 150 more packets. That variant (7d12a308) moved a yielding standby's last checkpoint into the interval in which
`TestStandbyTakesOverAndYields` allows it one transaction, and was not kept. The row above is the measured sum of both changes, 20,500, plus the release's gain.

**A release** now starts up to 500 ms later.

### Together

Sixteen ledgers on four cores of a shared machine, 4,000 messages/s, a 5 s window, adaptive ticks, 21 s of each run, alternately. `count_segments.py` reads the sockets' counters. All audits were clean.

| | 54749450 | ecc27063 without these three changes | ecc27063 |
|---|---|---|---|
| Segments with data | 7,445; 7,667; 7,696 | 7,638; 7,646; 7,671 | 7,274; 7,460; 7,406 |
| Bare acknowledgements | 3,879; 3,861; 3,859 | 2,837; 2,812; 2,862 | 2,733; 2,775; 2,771 |
| Cores | 2.32; 2.26; 2.29 | 2.43; 2.41; 2.45 | 2.48; 2.43; 2.48 |
| p99, ms | 225; 230; 223 | 196; 183; 182 | 199; 174; 177 |

The changes had 1 to 2% more CPU in each of those pairs. Three further pairs, in the other order and on a busier machine, did not settle that, because their ticks varied. Without and with the changes, they had
2.41, 2.19 and 2.28 against 2.14, 2.11 and 2.49 cores, 10,270, 9,320 and 9,840 against 9,190, 8,730 and 9,900 segments, and a p99 of 211, 278 and 259 against 269, 283 and 231 ms.

Between replicas, 54749450 sent 2,250 to 2,270 segments with data and ecc27063 2,280 to 2,320, so the stored commits and the committees' certificates have added no frames to speak of.

### Refuted or not built

| Option | Result |
|---|---|
| Compress large frames with S2 (`compression.patch`) | With random payloads, appends shrink to 87 to 92%, deliveries to 94%, and a hub's publications to 63%, for 0.5 to 0.9 ns per byte. On the hub's leader that costs about what the segments save |
| A validator's signature stands for its response to a heartbeat | 500 to 850 packets. The leader must know that no append is lost, and the read lease would depend on a second kind of frame |
| Skip a heartbeat shortly before an append or a commit notice | About 900 packets at long ticks, for less tolerance of stalls and older leases |
| Answer a neighbour's heartbeat instead of sending at an own phase | 450 acknowledgements, but one side's samples are then always 500 ms old. With one phase for all ledgers, a sample would arrive on either side of the tick that counts it |
| Gather the requests to attestors for longer | On separate machines the publications of a tick are more than 2 ms apart, so there are 690 rounds per second instead of about 220. Waiting would add about 8 ms to each committee hop |
| Cursors of light links every 15 s | About 500 packets, and a second rule for standbys |
| One write for an answer and a page of events | About 1,400 packets. It needs a goroutine and deadlines of its own per connection |
| A late replica coalesces its writes | Not tried. It already handles the buffered frames of a connection in one event, and its replies go to different peers |

Only the first is measured; the others are calculated from the counts.
