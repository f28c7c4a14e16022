# A released digest failed the successor of an executed message

**Found by.** A model tester (channels): `ordered-message-expires-without-fault`, and the first half of `full-inbox-discards-deferred-ordered`.

**Symptom.** Without a fault, 130,495 of 357,875 ordered messages on an optimistic link failed. Each arrived in time and was refused with `sequence_gap`.

**Cause.** The destination released digests by the watermark of the latest attempt, and confirmed a predecessor by the watermark of the successor's own
attempt. An expire attempt over the settlement link overtakes a challenge window, and a stored attempt grows old.

**Options.**

- Let the latest watermark vouch for the predecessor. It says that the source has settled it, not that it executed, and stolen keys can forge it. Rejected.
- Release by the lowest watermark of the paths in use. It misses a path that was not used yet, and stored messages. Rejected.
- A key per channel with its last digest. It costs a write per ordered message, and has to live for the longest timeout. Rejected.
- Release only what no undecided message can name. Chosen.

**Fix.** A predecessor is above the watermark that the source had when it saved the successor, and a first attempt carries exactly that watermark. So once all
sequences below a first attempt are decided, nobody needs a digest up to its watermark (`destination/digest_release.go`, rules version 5). A later attempt
says nothing of what was saved before it, so its watermark counts after the longest timeout, which bounds the state if every first attempt is lost. The
comparison of digests is unchanged. A predecessor that a forged watermark has made unconfirmable now causes a drop notice.

**Test.** `TestExecutedPredecessorIsConfirmedAfterALaterWatermark` (both cases fail under rules version 4), `TestReleaseBound…`.

**Measured.** 2,000 ordered messages/s for 5 minutes on 80,000 channels, two ledgers of 4 replicas. With a window of 30 s and a timeout of 45 s, 0 of 599,999 failed.
With the real window of 10 minutes and a timeout of 15, 0 of 599,997 failed. One run each.

**Cost.** Four integers per stream. A destination keeps the digests of about one more round trip, at 36 bytes each.
