# A bad batch line did not stop its keyed ordered channel

**Found by** a model tester (clients), on ea271bc.

**Symptom.** Line 2 had too long a timeout. After its correction and a second run, the channel had executed lines 1, 3, 2.

**Cause.** Only an error of the send marked a channel as failed; an error of parsing did not.

**Fix.** Every error marks the line's channel. If that cannot be determined, no later keyed ordered line is sent.

**Test.** `TestCommands/bad_keyed_lines`.

**Cost.** A syntax error also stops the keyed lines of other channels.
