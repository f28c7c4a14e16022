# Enough heavy clients got a light one refused

**Found by** reading: `api-budgets.md` admitted it.

**Symptom.** Each client at its limit halved what remained of a pool, so that a later one got nothing.

**Cause.** A pool reserved nothing for a client that held nothing.

**Fix.** The pools of memory and connections have a reserve of one eighth, which the registry's clients divide equally. A streamed message is reserved at its declared size, so that partial messages cannot fill a share.

**Limit.** What net/http buffers before a handler first runs is bounded only by the connections times their window of 256 KiB. It has no hook for those bytes, so [a client's share of connections](../../reviews/trust-model-verdicts.md) is its share of them.

**Tests.** `TestEveryClientKeepsItsMinimumShare`, `TestEnvelopeIsReservedBeforeItsContent`.

**Cost.** Up to 52 MiB and 256 connections more.
