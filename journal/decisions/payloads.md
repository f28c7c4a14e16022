# Payloads: carried or referenced by hash

## Problem

A message visits 20 replicas on average, and each writes its payload to the Raft log. The message digest binds only the
payload's hash, so intermediate ledgers could carry the hash alone, and the last relayer could fetch the payload from the source.

## What it could gain

Only carrying was built. The other side is calculated from the reference flows and from a profile at 30,000 messages/s.

- The mean payload is 220 B. Of the 20 visits, the 11 at the two ends need it anyway. The other 9 would save 188 B each: 1.7 KB
  of the 11 to 12 KB of network traffic per message, and of the 28 to 32 KB written to disk.
- Hashing, copying, encrypting and checksumming all bytes, evidence included, was about 9% of the CPU. Transit payloads are about
  a sixth of those bytes, so the gain is at most 1.5%.
- With payloads of 1 KiB and more by hash, which is 5% of the messages and 30% of the payload bytes, it is under 0.5%.

## What it would cost

- **A saved message would depend on its source staying up** until the last hop, which on an optimistic path is 10 or 20 minutes
  after the send. Today a message that has left its source executes whatever happens to the source.
- The last link would have to deliver a batch whose payloads come from many sources. One source that is down either blocks the
  link, which no packet may do, or needs a store of verified packets without payloads at the destination, with a quota, a
  second delivery path and its own failover.
- A relayer would connect to every source whose messages cross its links, so its connections would grow with the network.

## Choice

Payloads are carried. Reconsider for a workload whose mean payload is tens of kilobytes; `docs/internals/scenarios.md` has the figures for a
stream of 128 KiB payloads.
