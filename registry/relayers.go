package registry

// LinksPerRelayer is the number of a ledger's outbound links that one primary relayer serves. On one core, a relayer
// is about half busy with them (journal/decisions/relayer-shards.md).
const LinksPerRelayer = 24

// MaxRelayerShards bounds the primary relayers among which a ledger's links are divided.
const MaxRelayerShards = 64

// CountRelayerShards returns the number of primary relayers that linkCount outbound links need.
func CountRelayerShards(linkCount int) int {
	return min(max((linkCount+LinksPerRelayer-1)/LinksPerRelayer, 1), MaxRelayerShards)
}

// GetPrimaryRelayers returns the primary relayer of each shard of the ledger's outbound links.
func (l *Ledger) GetPrimaryRelayers() []string {
	count := min(max(len(l.Relayers)-1, 1), len(l.Relayers), MaxRelayerShards)
	return l.Relayers[:count:count]
}

// GetShardRelayers returns the primary relayer of shard, and then the standby if the ledger has one.
func (l *Ledger) GetShardRelayers(shard int) []string {
	if len(l.Relayers) <= 2 {
		return l.Relayers
	}
	return []string{l.Relayers[shard], l.Relayers[len(l.Relayers)-1]}
}

// GetRelayerShard returns the index of the link's primary relayer. The shards fill in the order in which the links were
// added, so a new link moves no other one. The last shard has any excess, and the first has the settlement links.
func (p *Profile) GetRelayerShard() int {
	return max(min(p.outboundIndex/LinksPerRelayer, len(p.From.GetPrimaryRelayers())-1), 0)
}

// GetRelayers returns the link's primary relayer, and then its standby if it has one.
func (p *Profile) GetRelayers() []string { return p.From.GetShardRelayers(p.GetRelayerShard()) }
