# Repeats of keys failed above the keyed limit

**Found by** a model tester (the SDKs). A regression against ea271bc.

**Symptom.** With a finality delay of 4 s, 1,200 keyed ordered Go sends timed out. 107 of their repeats failed on a healthy ledger, and 1,911 of 3,000.

**Cause.** A resubmission tried the keyed limit once. If that was full, it waited for one of 64 slots, although the limit was free a finality delay later.

**Fix.** It waits for both and takes the first. The slots still prevent a deadlock with writes that hold capacity and wait for its barrier.
All 1,200 repeats now succeed in 10.2 s, and all 3,000 in 18.8 s.

**Test.** `TestKeyedResubmissionWaitsForCapacityOrASlot`.

**Cost.** A new keyed write waits behind the queued resubmissions.

**Limits.** The request timeout still bounds a repeat's wait, and 832 resubmissions end per finality delay. Of 6,000 repeats, 1,309 got an unknown fate again; with the SDK of ea271bc, 880 did.
