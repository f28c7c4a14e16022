package verifier

import (
	"slices"

	"github.com/fallowmere/hopgate/ir"
)

func (r *Result) isInactive() bool { return r.Err != nil && r.Err.Code == ir.CodeInactiveProfile }

// SkipInactivePackets saves the signature checks of the packets that have a hop with ir.CodeInactiveProfile, which
// CheckChain refuses in any case. It keeps the checks of a hop that another of packets has, and of each last hop,
// which authenticates a delivery. packets must be added and not yet verified.
func (b *Batch) SkipInactivePackets(packets []*ir.Packet) {
	for hop, needsChecks := range b.FindNeededHops(packets) {
		if result := b.hops[hop]; !needsChecks {
			result.checks, result.isSkipped = nil, true
		}
	}
}

// FindNeededHops maps each hop of packets, which must be added, to whether SkipInactivePackets keeps its checks.
func (b *Batch) FindNeededHops(packets []*ir.Packet) map[*ir.Hop]bool {
	isNeeded := map[*ir.Hop]bool{}
	for _, packet := range packets {
		hops := packet.Hops()
		isInactive := slices.ContainsFunc(hops, func(hop *ir.Hop) bool { return b.hops[hop].isInactive() })
		for index, hop := range hops {
			isNeeded[hop] = isNeeded[hop] || !isInactive || index == len(hops)-1
		}
	}
	return isNeeded
}

// checkSkippedHops refuses a packet that relies on a hop whose signatures were not verified.
func (b *Batch) checkSkippedHops(hops []*ir.Hop) *ir.Error {
	if b.hasInactiveHop && slices.ContainsFunc(hops, func(hop *ir.Hop) bool { return b.hops[hop].isSkipped }) {
		return ir.Errorf(ir.CodeInternal, "the packet has a hop that SkipInactivePackets left unverified")
	}
	return nil
}

// HasInactiveHop reports whether SkipInactivePackets can have an effect.
func (b *Batch) HasInactiveHop() bool { return b.hasInactiveHop }
