# A client that reached only a revoked replica believed it

**Found by** a model's review of the journal, on ea271bc.

**Symptom.** If one replica alone answered the poll for revisions, both SDKs took its answers. An idle client also sent its next request before the poll had ended.

**Cause.** A poll without enough answers counted as one without a revocation.

**Fix.** A request waits for the poll if the last is older than 35 s. An answer counts only within 60 s of a poll that at least half of the replicas of any ledger
answered. That is one more than a ledger may lose, and each answer is linearizable. Late answers count, so that a slow network still makes progress.
The refusal `unauthorized` is exempt, because a revoked client gets no answer to a poll.

**Rejected.** A majority: a ledger of four with one replica down and one that lags would serve nobody.

**Not fixed.** A revocation can stay unknown for those 60 s. A thief with the certificates and addresses of half of a ledger can still answer a poll.

**Tests.** `TestClientThatCanPollOnlyOneReplicaBelievesNoAnswer`, `TestIdleClientPollsBeforeItsNextRequest`, `TestPollWithoutAMajorityAsksOtherLedgers`, and in TypeScript
"a client that can poll only one replica believes no answer". `TestPollAnswersAfterTheFailoverTimeoutConfirmTheRegistry` guards availability.

**Cost.** A client that reaches fewer than half of the replicas of every ledger gets `unavailable`.

**A missing revision file.** The Go client stops loading at the gap, which makes its directory an old bundle. It polls before its first request, and so misses
no revocation. `TestRevokedReplicaCertificateIsRefused` now has that case, which passed without a change.
