# `health` advised revoking both relayers after two pauses of one

**Found by** a model tester (limits), on 54749450.

**Symptom.** Three links with blocks of 30 ms, and two pauses of 3 s of their primary relayer. For the next minute `health` reported `repeated_batches` for both relayers (33 to 71 per second), with the remedy to stop each and revoke its certificate.

**Cause.** After a second takeover the standby delivers for 60 s beside the primary, so each batch is submitted twice. The threshold of 20 repeats per second ignored how many batches a relayer's links have.

**Options.** No finding for any of a link's relayers would hide a replay with stolen credentials. A finding "both relayers deliver" needs no action, and would still make `health` degraded.

**Fix.** A relayer's threshold rises by one batch per block interval for each link that it serves into that ledger. Other submitters keep 20.

**Tests.** `TestDiagnose`: "a relayer that loses the race for every batch", and the two cases after it.

**Cost.** A replay with a relayer's credentials is reported only from the higher rate: 34 per second for one link at the default interval. The duplicate deliveries remain.
