# An added ledger got the hubs' relayers, both on one host

**Found by** a model tester (several hosts), on ea271bc.

**Symptom.** With one host of five down, no message left an added ledger.

**Cause.** For a running network the shared relayers included the hubs' primaries, which have the least nominal load. The standby was the next name, and `init` had kept
only the pairs of its own ring apart.

**Fix.** The standby is on another host than the primary. Within that, relayers on available hosts come first, then those that are no hub's primary, then another site.

**Tests.** `TestAddedLedgersKeepThePlacementRules`.

**Cost.** None. A pair that an earlier release assigned stays as it is, since no command changes a ledger's relayers.
