# The checker on a network that is short of CPU and refuses sends

**Question.** Does `test/promises` find [the false refusal](../bugs/sdk/stall-reports-saved-write-as-overloaded.md) on ea271bc, and is it `clean` now in the same conditions?

**Commands.** The ledgers a and b have four replicas and a finality delay of 2 s each, and a light-client link. `input` is a `mint` call, padded with spaces to 1 MB.
The run of ea271bc used its binary, its SDK and its checker, with only `-stall-timeout` and `buffer_refusals` added.

```sh
taskset -c 19 hopgate up --topology topology.yaml
for i in $(seq 16); do
  (while [ $SECONDS -lt 40 ]; do hopgate call --ledger a --app lending --input-file input --request-timeout 3s; done) &
done
promises -rate 1000 -duration 40s -stall-timeout 1s
```

**Results.** These are all runs with that load. Each sent 41,345 messages, and no producer's buffer refused any. Whether the ledger refuses for a whole stall timeout varies from run to run.

| Version | Stall timeout | Sends that ended with `overloaded` | `refused_yet_executed` | Verdicts |
|---|---|---|---|---|
| ea271bc | 1 s | 8,512; 0; 1,622 | 5,965; 0; 960 | violated, clean, violated |
| ea271bc | 300 ms | 2,540; 0; 3,363 | 2,536; 0; 2,492 | violated, clean, violated |
| Now | 1 s | 9,215; 0; 0 | 0 | all clean |
| Now | 300 ms | 0; 2,701; 0 | 0 | all clean |

**What did not show it.** Three runs of ea271bc at 30,000 messages/s without the calls. With the default stall timeout of 2 minutes, 896,927 sends failed with `overloaded` in a clean run.
With 1,500 probes/s for 70 s the network did not drain in time (`not_settled`); that run was not repeated on the current version. With a stall timeout of 500 ms both versions were clean,
and every `overloaded` came from a full buffer.
