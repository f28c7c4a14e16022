# Watchers challenged nothing while the sender was down

Found by a model tester (evidence and API). Two siblings were found by reading.

**Symptom.** With no majority at the sender, a forged claim matured and its batch executed.

**Cause.** The watcher asked the sender, then the receiver, and gave up on the page at the first error. It also followed only the first 256 suspects, so
far-future claims kept later lies from being proven, and a lost challenge of a later claim was never repeated.

**Fix.** The watcher keeps every unconfirmed claim until it sees the challenge, and asks the two ledgers independently. It challenges by the middle of the window whatever
the reason. Of the challenged claims it follows each proposer's 256 lowest heights. A challenge removes no proposer, and the relayer answers it when the sender is back.

**Tests.** `TestWatchersChallengeWhileTheSenderIsDown`, `TestGenuineClaimsSurviveAnOutageOfTheSender`, `TestFarFutureClaimsHideNoLaterLie`,
`TestWatchersRepeatEveryLostChallenge`, and the planted bug `unconfirmed_claim_stands`.

**Cost.** A watcher that lacks the certificates, as after its restart, challenges genuine claims during a sender's outage. Each needs one certificate transaction afterwards.
