# A rolling restart counted a paused agent as ready

**Found by** a model tester, by reading ea271bc.

**Symptom.** `restart --rolling` stopped a relayer while its standby was paused.

**Cause.** The probe only connected, and the kernel accepts connections for a paused process.

**Fix.** The probe completes a TLS handshake.

**Tests.** `TestRollingRestartDoesNotCountAPausedAgent`.

**Cost.** None.
