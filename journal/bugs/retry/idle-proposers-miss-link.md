# Signers did not learn a link while their ledgers were down

Found by a model tester (evidence). The same for an agent whose ledgers' replicas have all moved was found by reading.

**Symptom.** A new optimistic link delivered nothing while both ledgers of its signers' only other link were down.

**Cause.** An agent polled for revisions only at the ledgers that it used.

**Fix.** After three polls without an answer, it also asks three other ledgers of its registry per poll, in turn, and closes those connections again. Their answers do not renew
its lease for signing. An agent that can reach no replica of any ledger at a known address still needs a new bundle.

**Test.** `TestSignersLearnALinkWhileAllOfTheirLedgersAreDown`.

**Cost.** Three more requests per agent every 2 s during such an outage.
