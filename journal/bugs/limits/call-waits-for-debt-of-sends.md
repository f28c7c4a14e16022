# A call that sent nothing waited for a link's rate limit

**Found by** a model tester (clients), on 4201d2d8.

**Symptom.** A client cast a remote vote, sent 600 messages over a link of 10/s, and then voted locally. That call waited 64 s, and missed its voting period.

**Cause.** A leader predicts a call's sends from the client's last call of that application, and a refused call never renewed the prediction.

**Fix.** The prediction refuses a call only for four times the time that its messages need at the client's rate. A later call runs, is charged, and renews it. Sends in the same transaction are checked as before.
Checking the debt in the handler's `Send` was not built: debts are not replicated, and a refusal there fails the call instead of delaying it.

**Test.** `TestCallDoesNotWaitForTheDebtOfSends`.

**Cost.** A client in debt can still make calls of each application at a quarter of its rate. Its sends wait that much longer.

**Two leads, by reading only.** A call is not checked if the previous one sent nothing. It is charged when it is applied and its burst is withheld, so only the calls of one finality delay pass unchecked.
The correction of an overestimated call can cancel the debt of later sends. That is at most what was repaid for the call during its finality delay, which is capacity that the client did not use.
