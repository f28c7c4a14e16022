# Errors echoed a request outside every share

**Found by** a model tester (evidence and API), on ea271bc.

**Symptom.** Three readers with long application names got errors of 2 MB each, and took a replica to 1.5 GiB by reading them late.

**Cause.** An error quoted its input without a bound, and had no reservation. net/http also flushed a short response after the handler had released its memory, without a timeout.

**Fix.** `convertError` keeps the start and the end of a text, 1 KiB together. A handler flushes before it releases, and unread refusals at admission count against their client. The same script now peaks at 228 MiB, and its control at 163 MiB.

**Tests.** `TestErrorsDoNotEchoALongRequest`, `TestUnreadShortResponsesCountAgainstTheirClient`.

**Cost.** A client with 4,096 unread refusals loses its connection.
