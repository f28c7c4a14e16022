# Resending a failed message dropped its pinned path

**Found by** a model's review of the journal, on ea271bc.

**Symptom.** The lines of `messages --failed --batch` had no `path`, so the source routed a pinned message anew.

**Cause.** Only the route group had the pin, until the message settled.

**Fix.** Under rules version 3 the event `Saved` has `IsPinned`, and the list copies that event's path.

**Rejected.** A new event kind or field: a follower built from ea271bc would stop at it. The flag is the high bit of the attempt's kind, which that decoder does not check.

**Not fixed.** A send under earlier rules has no record of its pin.

**Test.** `TestResendKeepsOnlyPinnedPaths`.

**Cost.** No bytes. By reading, `audit` of ea271bc takes the flag for a changed kind, so audit with the new binary.
