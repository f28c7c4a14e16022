# The check of staged keys ended with the client `admin`

**Found by** a model tester (operator's tools), on 428c1a6.

**Symptom.** After `client revoke admin`, `registry resume --keys-installed` activated an epoch whose keys no member had.

**Cause.** The check asked for reports as `admin`, and accepted a missing report in silence.

**Fix.** It tries each client of the directory, and names the members that gave no report. The operator's own certificate cannot serve, because only clients get reports.
A missing report is no refusal: a stopped member must not block a rotation.

**Tests.** `TestStagedKeysAreCheckedWithoutTheDefaultClient`.

**Cost.** One more handshake per member for each refused client.
