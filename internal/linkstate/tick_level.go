package linkstate

// exchangeTickLevels runs in each tick. Most of a wide ledger's load is its neighbours' batches, one per link and tick,
// so its own longer ticks do not relieve it. Those neighbours follow its ticks.
func (s *session) exchangeTickLevels() {
	var level byte
	for _, peer := range s.neighbours {
		if peer.isReachable() && s.isWide(peer.ledger) {
			level = max(level, peer.tickLevel)
		}
	}
	s.tickLevel = byte(s.monitor.ExchangeTickLevels(int(level), len(s.gateway.GetLimits().ListQueues(s.now)) > 0))
}
