package ir

import (
	"slices"

	"github.com/fallowmere/hopgate/internal/wire"
)

// Policy restricts the paths that may carry a message. The zero value allows every path.
type Policy struct {
	// Protocols lists the accepted protocols; empty accepts all.
	Protocols []string `json:"protocols,omitempty"`
	// MinThreshold is the fewest signatures that a hop's profile may require.
	MinThreshold uint8 `json:"min_threshold,omitempty"`
	// MaxHops is the longest accepted path; 0 accepts every length.
	MaxHops uint8 `json:"max_hops,omitempty"`
	// ExcludedLedgers may not be intermediate ledgers.
	ExcludedLedgers []LedgerID `json:"excluded_ledgers,omitempty"`
}

// AcceptsProfile reports whether a hop with protocol and threshold is accepted.
func (p *Policy) AcceptsProfile(protocol string, threshold int) bool {
	return threshold >= int(p.MinThreshold) && (len(p.Protocols) == 0 || slices.Contains(p.Protocols, protocol))
}

// AcceptsHopCount reports whether a path of hopCount links is accepted.
func (p *Policy) AcceptsHopCount(hopCount int) bool {
	return p.MaxHops == 0 || hopCount <= int(p.MaxHops)
}

// AcceptsTransit reports whether ledger may be an intermediate ledger.
func (p *Policy) AcceptsTransit(ledger LedgerID) bool {
	return !slices.Contains(p.ExcludedLedgers, ledger)
}

// Append appends the canonical encoding.
func (p *Policy) Append(buffer []byte) []byte {
	buffer = wire.AppendUint(buffer, len(p.Protocols))
	for _, protocol := range p.Protocols {
		buffer = wire.AppendBytes(buffer, protocol)
	}
	buffer = wire.AppendUint(append(buffer, p.MinThreshold, p.MaxHops), len(p.ExcludedLedgers))
	for _, ledger := range p.ExcludedLedgers {
		buffer = wire.AppendUint(buffer, ledger)
	}
	return buffer
}

// ReadPolicy reads a policy.
func ReadPolicy(reader *wire.Reader) (policy Policy) {
	for range reader.Bounded(MaxPolicyListLength) {
		policy.Protocols = append(policy.Protocols, ReadName(reader))
	}
	policy.MinThreshold, policy.MaxHops = reader.Byte(), reader.Byte()
	for range reader.Bounded(MaxPolicyListLength) {
		policy.ExcludedLedgers = append(policy.ExcludedLedgers, ReadLedgerID(reader))
	}
	return policy
}
