# A rolling restart started a replica that `down` had stopped

**Found by** a model tester (the operator's tools).

**Symptom.** `down a-r5` during `restart --rolling` exited 0, and a-r5 ran again, so a backup could copy a live directory. A stopped or starting
systemd unit would have been started outside systemd.

**Cause.** The restart listed the running processes once. It took a process that had published no state for an unsupervised one.

**Fix.** The restart starts only a process that it has stopped, and stops only one that listens. That leaves a `down` between its stop and its start,
so `down` repeats its stop until the restart's announcement has ended.

**Tests.** `TestRestartSkipsAProcessThatWasStoppedMeanwhile`, `TestDownFailsWhileARestartMayStartTheProcess`,
`TestRestartDoesNotSignalAStartingProcess`.

**Cost.** `down` waits for a restart of the same process, and fails if that lasts 15 s beyond the stop. A process that hangs before it listens needs
`down` and `up`.
