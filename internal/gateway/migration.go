package gateway

import "github.com/fallowmere/hopgate/internal/gateway/block"

// needsMigration reports whether a previous release wrote the last applied block.
func (g *Gateway) needsMigration() bool { return g.block.HasRulesV1() && g.block.Height > 0 }

// migrateState converts the state from format 1, before the transactions of this release's first block.
func (g *Gateway) migrateState() {
	g.source.MigrateSentMessages()
	g.destination.MigrateOutcomes()
	g.block.Version = block.StateVersion
}
