# The identity `operator-tool` cannot be revoked alone

**Found by** a model reviewer (design-review.md).

**Finding.** The identity has no registry record, so `certificate revoke` refuses it. It may step a ledger's time and skip a witness.

**Decision.** It stays. Its key is only in the operator's directory, beside the authority's key, and no bundle has it. Whoever reads that directory can issue the identity at any
generation, so a revocation by generation would stop nobody. `certificate rotate-authority` ends both, and the refusal names that command. The manual called it an identity for
fault injection, and now says to protect it like `operator/`.

**Tests.** `TestOperatorToolIsInNoBundleAndEndsWithItsAuthority` checks both premises. It needed no change of the code.
