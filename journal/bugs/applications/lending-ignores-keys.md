# Lending and governance ignored keys of other methods

**Found by.** A model tester (clients and applications).

**Symptom.** `set_price` with `amount` set the price to 0, and a second `SUPPORT` key reversed a vote.

**Cause.** All methods share one request type, and its decoder ignores the case of keys and takes the last of repeated ones.

**Fix.** Lending 2 and governance 3 decode with `methodinput`, which has each method's keys, requires `price` and `weight`, and refuses inputs above
256 KiB. `app.DecodeJSON` is unchanged, because earlier versions replay through it.

**Test.** `TestKeysThatTheMethodWouldIgnoreAreRefused` in both packages.

**Cost.** An existing network needs `application upgrade`. A weight or price of 0 must be written out.
