# Two tests failed once on busy cores, for causes that are not established

**Found by** repeating the CI stages side by side on eight busy cores. Each failed in the seventh of seven runs. Neither was reproduced or changed.

| Test | Output |
|---|---|
| `TestKill` (test/e2e/health) | For 60 s `health` had no finding of the kind `stream`, with all of B killed and one message sent. It did report the ledger, and the link with "9 batches waiting" |
| `TestBundleThatIsInstalledAgainStartsNoLedger` (test/e2e/operator) | `up` on empty disks did not name the first start. It failed after about two minutes with "b-r3 is not ready … is recovering" |

Either may be a bug of the product: both lasted far longer than a stall of the machine.
