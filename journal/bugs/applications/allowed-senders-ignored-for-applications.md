# `allowed_senders` was accepted where it restricts nobody

**Found by** a model tester (gateway), on ea271bc.

**Symptom.** With `--allowed-senders shop` on `lending`, another client got a loan.

**Cause.** A handler's messages have no sender, and an application without `app.ClientSendable` has no others.

**Fix.** `policy set` and topologies refuse the setting for such an application. `policy list` shows an existing one as `all`, with a warning that
says how to remove it.

**Tests.** `TestAllowedSendersNeedAnApplicationThatClientsSendTo`.

**Cost.** A topology file with such a setting must drop it.
