# The check of clients' requests after the fixes of hangs and limits

A model tester who wrote none of the code recorded about 979,000 sends in 26 runs on real processes, of f6ce8475 and c09ed6a0. **No run broke a safety promise.**
The networks had 3 to 5 ledgers and all three protocols. The faults were kills, pauses, cuts, restarts, damaged disks, clock steps and rate limits. Six runs had a rolling upgrade from 54749450 and `activate-rules`.

| Recorder | Runs | Sends | Corrupted records that its checker detected |
|---|---|---|---|
| `test/promises` | 8 | 474,725 | 6 of 6 |
| An independent one in Go | 12 | 368,716 | 17 of 17 |
| An independent one in TypeScript | 6 | 135,565 | 5 of 5 |

Seven unexpected exits were the harness's SIGHUP. 25 reports of the TypeScript checker had read only a key's first answer; each key later got a definite refusal, and none executed.

**One false failure.** `chaos random` exited 1 once: `concurrent_replay` said that a ledger does not answer, although its logs show no outage. By reading, the wait of 10 s ended inside a read, which then reports `unavailable`.
It did not recur with that seed, or in 14 separate attacks. It was [reproduced and fixed later](../bugs/operations/chaos-fails-without-a-violation.md).

**Not covered:** the peak, the real window, power loss, a full disk, restores, retirement, several hosts, access control, the archive, and the SDKs of 54749450.
