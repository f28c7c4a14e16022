# The explorer

## Reading the ledgers

The explorer must cost nothing without viewers, the same for many viewers as for one, and must not wait for a dead ledger.
A polling loop with an idle timeout was the first idea and was not built. Instead a request starts the reads that are due, waits
at most 350 ms, and answers with what has arrived. A ledger whose last read failed is not waited for. The cost: rates need two
samples, so they appear about a second after the first view.

Measured twice on the reference network at 280 messages/s, on a shared 32-core machine with a load average of 28 to 65, from
navigation to rendered content in Chromium: 34 loads took 141 to 597 ms. The two first loads of the graph, with no connection
open, took 597 and 506 ms. With one ledger stopped by SIGSTOP the graph took 241 and 397 ms. The server used 3 s of CPU in 50 s
and 107 MiB. Nothing was measured at peak load.

## The overhead

Under load no page showed the latency, or where it came from.

| Source | Verdict |
|---|---|
| The join of event logs and spans that `bench` uses | Rejected without a measurement. The explorer would download every event of the network |
| Scrapes of `/metrics` | Rejected without a measurement. It has no stage per link, and a leader's scrape also walks its links, streams and channels |
| The leaders' spans alone, with the overhead histogram added to their page | Chosen. It shares the poller and the attribution of a hop with `bench`, and a replica records nothing new |

The price: stages are means per block and batch, not per message, so they do not add up to the overhead. Percentiles are shown as the ranges of their buckets, without interpolation.

A page counts only if it continues the same leader's previous one. Every replica observes the executions, and a first page reaches back over an unknown time, so anything else counts twice or shows old data as current.
A receiver's page can be newer than its sender's, so a batch whose block is unknown waits one interval before it counts as `unknown`.

Two runs on the reference network at 3,000 messages/s, on a shared 32-core machine, in Chromium:

- With a hub's disks at 1 MB/s, that hub led the table with `commit` at 607 ms, and the next ledger had a total of 36 ms. The ten slowest links were its own.
- A ledger that was stopped for 10 s was named as missing. Afterwards its links led with 5 to 7 s of `unknown`, as in the report of `bench`.
- The explorer's process used no measurable CPU without a viewer, 0.146 cores with `/problems` open and 0.168 with `/overhead`, in one sample each. Both include the health check of 384 processes.
- A hub's page at the peak has about 3,300 spans. `BenchmarkLeaderPage` gives 0.36 ms and 39 KB for it, once in 2 s. The page was not run at 30,000 messages/s.

Wrong at first: the logarithmic axis started at 10 ms, and drew an idle network's 5 ms there. "The last 10 s" covered 12 s, because an interval counted by its end.

## The graph

Ledgers sit on concentric ellipses by degree, and pairwise swaps within a ring shorten the links. This has no random input and
gives every label a fixed slot. A force layout was not tried. Screenshots of 60 ledgers and 266 links led to these changes:

- Straight links between collinear ledgers hid each other, the two hubs above all. Links are now curved and the rings staggered.
- Sixty backlog numbers were noise. Only the ten largest are drawn.
- Rate labels on a focused ledger's links collided with names. The side panel has them instead.
- One stopped ledger gave about 30 others overdue streams, and their amber discs hid the one red disc. A warning is now only a ring.
- The overview comes from any one replica, so a dead replica went unnoticed. Every replica is now probed each 5 s.

## Go files in node_modules

A dependency of eslint ships a Go package, which `go vet ./...` would include. `web/go.mod` makes the directory a separate module.
