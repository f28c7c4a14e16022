# One client's deferred callbacks delayed those of all others

**Found by** a review of the budgets, by reading.

**Symptom.** Behind 4,000 callbacks that stayed deferred, another client's callback ran 75 s after it could have.

**Cause.** An application had one queue of deferred callbacks, and a pass ends after 16 that defer again.

**Fix.** Under rules version 3 each owner has its own queue and schedule. A callback in the old queue moves when it defers again.

**Test.** `TestDeferredCallbacksDoNotDelayThoseOfOtherClients`.

**Cost.** A block tries up to 16 callbacks per owner instead of per application, within the same budget. One owner's callbacks still wait for each other.
