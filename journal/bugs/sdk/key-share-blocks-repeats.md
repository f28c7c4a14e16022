# A client at its share of keys could not repeat, commit or cancel

**Found by** a model tester (hangs) on 54749450.

**Symptom.** After 3,145,727 keyed messages, every write of a new process failed with `backlog_full` until keys expired, even the repeat of a saved line, `inbox --commit` and `archive`.

**Cause.** Keys and producers share one quota, and each process needs a new producer.

**Fix.** Under rules version 5, new keys stop 2/2,048 of the limit before the share, which is 4,096 records. The transaction of a generated key looks like any first send or call, so those stop 2,048 before it.
The rest is for batches and for writes that take no key. The quota of stored responses has the same reserves. The refusal and `health` name the remedy.

**Rejected by argument.** A separate quota for producers: the ledger cannot tell a generated key's producer from another.

**Test.** `TestClientAtItsShareOfKeysCanRepeatAndCommit`.

**Cost.** 0.13% fewer keys. A client that starts more than 2,048 to 4,096 processes before any key expires is still refused.
