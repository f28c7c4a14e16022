The figures in this file are of commit e47890b. Its code is in the product; [storage-port.md](storage-port.md) has the port.

# The memory of a state commit

`TestAcknowledgementBehindLargeMessagesDoesNotExhaustMemory` exceeded its 512 MiB. The window of log entries was suspected, but heap profiles showed little of it.
Of 240 to 250 MB, the database batch took 112 to 128 MB and the spilled pairs about 90 MB. Up to 64 MiB became dirty during a commit, and the next commit copied
that into a batch that grew by doubling. A commit of 42 MB allocated 190 MB.

| Variant, on 8 cores | Peak RSS of the four replicas, MiB |
|---|---|
| Before, `GOMAXPROCS=32`, two runs | 411 to 491 |
| Before, with heap profiles, beside another load | 647 to 681 |
| The batch allocated once | 379 to 542 |
| Also Apply paused at 32 MiB of dirty state instead of 64 (**kept**) | 384 to 405 |
| The same, `GOMAXPROCS=32` | 329 to 346 |

Apply now pauses earlier behind a slow commit. The effect on latency was not measured.
