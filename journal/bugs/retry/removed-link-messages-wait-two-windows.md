# The messages of a removed link waited for its round trip

**Found by.** A model tester (gateway).

**Symptom.** Ten messages expired without a retry, although a new link worked.

**Cause.** The source deleted the link's outbox, and still computed the due time from that link.

**Fix.** Under rules version 3 a revision that makes a group's route unusable starts a resend over the new one.

**Test.** `TestMessagesOfARemovedLinkAreResentAtOnce`.

**Cost.** A pause also resends the messages in flight, within the retry budget.
