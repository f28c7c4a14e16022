# The API's history cache outlived the replica's state

**Found by** a model's reading of 54749450, and confirmed by a test of the API. Not reproduced on processes: the replica must keep running, and serve again within 10 s of the cache's last use.

**Effect.** After a forced recovery that lost a block, a status or a proof could come from the lost block's record.

**Cause.** The cache's key was the record's index alone.

**Fix.** The cache belongs to the gateway that located its records. A replica opens another gateway whenever it replaces its state.

**Test.** `TestHistoryCacheDoesNotOutliveItsGateway`.

**Cost.** The cache keeps a replaced gateway in memory until its next record, or for 10 s.
