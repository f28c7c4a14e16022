# A producer with RefuseWhenOverloaded accepted 5 to 25 s of backlog

**Found by** the scenarios `overload-cpu` and `overload-hub`. The slowest 1% of accepted messages spent 10 to 14 s in `submit`, and about 3 s in all later stages together.

**Causes,** from a trace of the producers' transmissions, refusals and heartbeats:

- **The bounds were on the age of the oldest message.** A starved leader refused nothing, and read its stream at 3,000 to 8,000 messages/s of the 20,000 offered. One second of that load is 3 to 7 s of its work.
- A requeue gave the refused messages a new transaction, and with it a new age.
- The producer repeated a refused transaction after 20 ms, while the later ones were still in the stream. Those were never all refused at once, so they were neither merged nor divided, and the leader read each twice or more.
- Under a limit for some destinations only the queued messages counted, and not those in transactions.

| Option | p99 of accepted messages in `overload-cpu`, s |
|---|---|
| None | 14.3 |
| Fail accepted messages after 1 s | Not built. The manual promises that they are repeated, and it would stop ordered channels |
| A bound of 600 ms on the true age, after a refusal | 16.7. The leader that mattered had refused nothing |
| A bound on the count: what the leader admits in 1 s (chosen) | 6.9 |

Each is one run on three cores, with up to 26% of stolen time. [The measurements](../../measurements/overload-on-a-small-network.md) have more.

**Fix.** An answer takes the finality delay, so a heartbeat now names the last transaction that the leader has admitted or refused (`processed_tag`). From that the producer knows each destination's backlog and its rate.
After a refusal it waits for up to 1 s until the later transmissions are answered, whatever its options.

**Tests.** `TestProducerThatRefusesWhenOverloadedAcceptsWhatItsLeaderAdmitsInASecond` had a wait of 6.1 s. `TestProducerRepeatsNothingUntilTheTransactionsBehindARefusedOneAreAnswered` had 20 transmissions instead of 11.

**Cost.** One protobuf field. A leader of an earlier release omits it, and the transactions in its stream then do not count. A stall under a load that fills the stream causes refusals from 600 ms on instead of 1 s.
