# `send | true` saved its message and ended without a word

**Found by** a model tester, as a lead.

**Symptom.** `send`, `send --batch` and `call` ended by SIGPIPE, with exit code 141, after the write was final. A script would repeat it.

**Cause.** Go ends a process whose standard output is a closed pipe, so the report of a failed output never ran.

**Fix.** These commands catch the signal, say what they saved, and exit 1. The others are safe to repeat, and still end silently.

**Test.** `TestWriteIntoAClosedPipeReportsWhatWasSaved`.
