# Two changes of behaviour had no upgrade step

**Found by** a model tester (the clients), with programs that follow the manual of ea271bc.

**Symptom.** A client without an SDK that acknowledged only saved messages got `paused` for good after one refusal of an ordered message. Lending 2 and governance 3 refused `null` in an optional field.

**Cause.** Both are intended, but neither the changelog nor the specification said so.

**Fix.** They now do. The behaviour stays. Only `acknowledged` tells a repeat from a later message that was already in flight, which would skip the refused one. A `null` was ignored, like the keys that version 1 dropped.

**Tests.** None is new, because no code changed. The fence's error still does not mention `acknowledged`.
