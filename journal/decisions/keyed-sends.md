# Keyed sends that share a transaction

## Problem

A key named a producer, so each keyed send had a signature, a transaction and a stream of its own, and an ordered one waited for the finality of its predecessor. 2,000 keyed lines took 33 s, and 1 s without keys.

## Design

More streams would not help an ordered channel, because separate producers have no order. The operation `KeyedSend` instead carries the key's producer ID inside any transaction, whose producer gives the order and the fences.
The ledger derives the transaction that the key would have had, and applies the same checks of incarnation, expiry and shares. The two forms therefore repeat each other, across SDKs and across the activation of rules version 4.

Refusals stay stored, because an earlier transmission of the key may still be in flight. The exception is `rate_limited`, which a producer repeats. A `rate_limited` that the other form has stored
gets a prefix, or a producer would repeat it forever.

`Client.Send` uses the shared producer only above 16 concurrent keyed writes: a process that sends once would otherwise use two producers of its share. After a refusal that may not be stored, it repeats the send in the key's own transaction.

Pipelining exposed a skip in `send --batch`, which lines without keys had too: the ledger refuses a misspelled application on that stream, and so fences no later line of the intended channel. The batch now waits for an ordered line whose application it does not know.

## Cost

All runs are of `send --batch` or a Go producer, with 4 replicas per ledger, on a shared machine at load averages of 36 to 120.

| Version | Messages | Unkeyed | Keyed | CPU of the source's replicas, unkeyed; keyed |
|---|---|---|---|---|
| A producer record and a response per key | 200,000 | 2.1 s | 5.6 s | 6.5 s; 20 s |
| One record per key | 300,000 | 3.1 s | 6.0 s | 8.8 s; 24 s |
| The same | 1,000,000 | 11 s | 37 s | 37 s; 125 s |
| A Bloom filter of 128 KiB that grows | 1,000,000 | 13 s; 11 s | 24 s; 26 s | 32 s; 86 s |
| The filter starts at 2 MiB | 1,000,000 | 12.7 s; 11.5 s | 19.1 s; 17.4 s | not measured |

The wrong guess was that Pebble's own filters make an absent key cheap. With two million keys, its `Get` read a data block for most of them, and took two thirds of the event loop.
The filter in memory is built by a scan that advances with the keyed sends, so neither a start nor a ledger without keys pays for it.

What remains is the compaction of random keys, and the tree of uncommitted pairs, at about a seventh of the event loop. Sorting those pairs only at a commit was not tried: it would add a sort for every workload that scans.

## Ordered sends of the SDKs

Three alternating runs on two ledgers of 4 replicas with a finality delay of 100 ms, at a load average of 45 on 32 cores. Seconds, without keys / with keys:

| Sender | Messages | Seconds |
|---|---|---|
| Go `Producer`, 200 channels | 50,000 | 0.47 to 0.53 / 0.65 to 0.72 |
| Go `Send`, 10,000 at a time | 50,000 | 1.13 to 1.15 / 1.47 to 1.63 |
| TypeScript `sendBatch`, 8 channels | 64,000 | 2.08 to 2.34 / 2.41 to 3.03 |
| TypeScript `send`, 200 channels | 2,000 | 2.17 to 2.79 / 1.92 to 3.12 |
