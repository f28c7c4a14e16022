# A link's rate limit dropped the actions of passed proposals

**Found by** a model tester (review of fixes). A regression of 5554f86.

**Symptom.** Remote votes passed three proposals of 32 actions. The ledgers behind a link of 10/s got only the first one's, until an administrator called `resume`.

**Cause.** A link's share refused the sends of `OnMessage` and `OnOutcome`, which nothing repeats.

**Fix.** A handler's sends count against the share, but it never refuses them.

**Rejected by argument.** Resuming in governance would leave every other application of ea271bc with a refusal that a link could not cause there.

**Test.** `TestLinkShareRefusesNoSendOfAHandler`.

**Cost.** As on ea271bc, an application's backlog can delay another client: `TestKnownIssueUnrefusableSendsExceedARateLimitedLink`.
