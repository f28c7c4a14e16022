# A small mixed transaction erased its client's debt

**Found by** a model's design review (F3), and shown by a model tester (limits): a client that sent one small mixed transaction per second was admitted 2.4 to 2.8 times as much as its equal.

**Cause.** A transaction passes if limited queues carry less than a quarter of it. That branch also deleted the client's debt, so that exempt traffic would not build one up.

**Options.** Not charging an exempt transaction looks natural, but the correction for a send that the block then refuses would be a refund without a charge, and so another way to erase a debt.
Charging it always is the plain account: the debt of exempt traffic is what it has added to the queue, and the exemption ends at 6 s of delay.

**Fix.** The debt stays.

**Test.** `TestExemptTransactionKeepsItsClientsDebt` failed without the fix, and was deleted together with the exemption. The tester's script has a ratio of 1.2 (1,100 against 937; one run). Its light client had a median overhead of 8.2 s in that run, on a machine with a load of 80,
against 2.0 s in the tester's control on a quiet one. That was not examined.

**Cost.** A client whose exempt traffic exceeded the limit waits for that excess at its next transaction that is not exempt.
