# Weaknesses that remain under rules version 3

The README lists the bugs that have been shown. This page has the reasons for those without a page of their own, and the suspicions that nobody has reproduced.

## Shown, and not fixed

| Bug | Found by | Why it stays |
|---|---|---|
| A restore hangs while the replicas run different releases | A model tester (restores) | ea271bc cannot compare logs or truncate for a restore. Following it without that would bring back [the overwrite](old-disk-overwrites-restored-ledger.md). No fix was tried |
| Ordered channels keep stalling after `early_bytes` overflows | A model tester (message delivery), with a quota of 2 MB; the default passed | A resend ends at the probe's last sequence, so later drops open a new gap. The source would need a notice of each drop. No fix was tried |
| A dropped deferred message is resent every 8 minutes | A model tester, by reading | Resending the group before each deadline would make a full inbox cause a steady retry storm. Rejected by reading |
| Messages wait for a failed or slow migration | A model tester (the operator's tools) | Every ledger would have to migrate before any switches, which needs a second revision. No fix was tried |
| Old records retain later digests and checkpoints | The notes of ea271bc, and a model tester by reading | Both are queues that release only a prefix. No fix was tried |
| A leader change loses refusal counts | A model tester (the core under load) | They wait in the leader's memory for the next report, and a crash loses them in any case. No fix was tried |

[trust-model-verdicts.md](trust-model-verdicts.md) has the suspected weaknesses of security, with a verdict for each.

## Admitted earlier, and not examined again

- The sets of failed sequences only grow.
- All clients' deferred callbacks share one queue.
- A source cannot tell a waiting ordered probe from a lost one, nor which link of a path failed. Only a send tests a faster path, so an idle stream waits out a slow detour.
- A dead archiver stops a ledger's decisions at 64 times its history quota. Nothing moves the leadership off a saturated machine.

## Checks on the reference network

`test/promises` ran once in each of these conditions at commit c32be81, with the reference flows at 30,000 messages/s and a 15 s window. Both verdicts were `clean`.

| Conditions | Sent | Executed | Unknown fates |
|---|---|---|---|
| 60 s on 32 cores, under `chaos random --seed 1` with kills, pauses, partitions, wipes and rollbacks | 1,802,151 | 1,801,925 | 0 |
| 25 s with the network on 10 cores. No send ended with `overloaded` | 751,048 | 750,502 | 25 |
