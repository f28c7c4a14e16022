# Unknown fates on a stopped source blocked a channel of a healthy source

**Found by** a model tester (the SDKs). A regression against ea271bc.

**Symptom.** With 500 unknown fates on a stopped ledger, one on a healthy ledger blocked its channel for 163 s.

**Cause.** All ledgers shared the Go client's 64 slots for resubmissions, and a try for a stopped ledger holds one for the request timeout.

**Fix.** Each ledger has its own slots. The limit of streams that they protect is per replica. TypeScript has no shared limit.

**Test.** `TestResubmissionsToAStalledSourceDoNotDelayAnother`.

**Cost.** Up to 64 streams for resubmissions per ledger instead of per client.
