# `RefuseWhenOverloaded` ignored a refused stream

**Found by** a model tester, on ea271bc.

**Symptom.** `Producer.Send` went on buffering while the replica refused its stream with `overloaded`.

**Cause.** Only the refusal of a transaction marked the producer as overloaded, and a refused stream has none.

**Fix.** The refusal of the stream marks it too.

**Test.** `TestProducerRefusesWhileItsStreamIsRefused`.
