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
