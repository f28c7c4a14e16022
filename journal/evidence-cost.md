# What the evidence costs

## Counts

The reference network ran in virtual time at 9a6fbb7e, with 12,000 messages/s and a 1 s window. Most counts depend on the ticks and not on the rate. Processes make 11,400 signatures/s
and check 162,000, after their caches:

| Signatures checked per second | The 14 replicas of the hubs | Other replicas | Agents |
|---|---|---|---|
| Anchors of upstream hops | 5,000 | 49,600 | |
| Anchors of a delivery's own hop | 4,600 | 8,600 | |
| Forwarded hops that are no anchor | 16,200 | 17,900 | |
| Deliveries at admission | 3,500 | 15,200 | |
| Checkpoints for witnesses | 800 | 9,200 | |
| Client transactions, claims and cursors | 1,300 | 9,700 | |
| Certificates before an attestor or a watcher signs | | | 20,000 |

[Tables for the keys](key-tables.md) make each of them cheaper.
