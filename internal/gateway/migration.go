package gateway

// stateVersionV1 is the format of the state under rules version 1.
//
// Replicas save their state at different heights, so after an upgrade some replay blocks that others have
// applied and signed with the previous release. Such a block must give the same checkpoint, responses, events
// and digest as it did then. The state therefore keeps format 1 until the first block of this release, which
// has the same height on every replica. test/compatibility checks this against recorded logs.
const stateVersionV1 = 1

// hasRulesV1 reports whether rules version 1 apply to the current block. Only Apply needs to ask.
func (g *Gateway) hasRulesV1() bool { return g.state.Version == stateVersionV1 }

// hasRulesV3 reports whether rules version 3 apply to the current block. A revision activates them, from the block
// after its own, so a replay switches at the same height. A change to what a block computes, even to an error's
// text, must depend on such a test.
func (g *Gateway) hasRulesV3() bool { return g.ledger.HasRulesV3() }

// hasRulesV4 is hasRulesV3 for rules version 4.
func (g *Gateway) hasRulesV4() bool { return g.ledger.HasRulesV4() }

// needsMigration reports whether a previous release wrote the last applied block.
func (g *Gateway) needsMigration() bool { return g.hasRulesV1() && g.state.Height > 0 }

// migrateState converts the state from format 1, before the transactions of this release's first block.
func (g *Gateway) migrateState() {
	g.migrateOutcomes()
	g.state.Version = stateVersion
}
