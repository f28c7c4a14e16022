# `bundle` silently omitted the active signing keys

**Found by** a model tester (operator tools), on d6840f4.

**Symptom.** The operator's directory was restored from before a rotation. Two machines were replaced from it, and their ledger signed nothing.

**Cause.** `bundle` checked certificates only.

**Fix.** It refuses if a process lacks its newest key of a key set, and names `profile rotate`. That rotation needs bundles that still lack the active
key, so a staged key is enough. It also needs a sequencer that serves, and so perhaps the new machines first: `--allow-missing-keys` is for that case,
and for hosts that still have their keys.

**Tests.** `TestBackupWithoutSigningKeysWritesNoBundle`.

**Cost.** An operator who keeps signing keys only on the hosts needs the flag.
