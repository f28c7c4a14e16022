# A panic of an API handler was logged only at the debug level

**Found by** a model tester, by reading ea271bc.

**Symptom.** A client saw a reset stream, and the operator saw nothing.

**Cause.** net/http reports panics and failed handshakes to one logger.

**Fix.** Admission logs the panic with its stack as an error, and aborts the request.

**Tests.** `TestHandlerPanicIsLoggedAsAnError`.

**Cost.** None.
