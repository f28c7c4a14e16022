package links

import (
	"hash/crc32"
	"slices"

	"github.com/fallowmere/hopgate/internal/wire"
	"github.com/fallowmere/hopgate/ir"
)

// These constants decide the sublink of a packet, so they are part of the rules (journal/sublinks.md).
const (
	// minBulkSize is the payload size from which an attempt takes ir.BulkSublink.
	minBulkSize = 32 << 10
	// congestionPeriod is how long a link counts its flows after a report of congestion. It exceeds the
	// time that a report takes to become final.
	congestionPeriod = 30 * ir.Second
	// A flow's byte count is halved every flowHalfLife.
	flowHalfLife = ir.Second
	// maxFlowCount bounds the flows that a link counts. A new one replaces the smallest.
	maxFlowCount = 64
	// minIsolatedBytes is the byte count below which a flow is not worth a batch of its own.
	minIsolatedBytes = 16 << 10
)

// classifier is the state from which a link chooses sublinks. It is zero on a link that never had a delay.
type classifier struct {
	// Default is the sublink for new packets of no other class.
	Default        ir.Sublink
	CongestedUntil ir.Time
	Flows          []flow `json:",omitzero"`
	HalvedAt       ir.Time
}

// flow is the recent traffic of one sender on one source.
type flow struct {
	Key   uint32
	Bytes uint64
	// Sublink is 0 unless the flow is isolated.
	Sublink ir.Sublink
}

// Conditions are the inputs of ChooseSublink besides the packet.
type Conditions struct {
	Now ir.Time
	// IsLate is set for a packet that was part of a backlog on an earlier hop.
	IsLate bool
	// HasRateLimit makes the link count its flows before any report.
	HasRateLimit bool
}

// ChooseSublink returns the sublink for packet.
func (l *Outbound) ChooseSublink(packet *ir.Packet, conditions Conditions) ir.Sublink {
	c := &l.Classifier
	switch {
	case packet.Attempt.Kind == ir.KindAcknowledge || l.Link.IsSettlement():
		return c.Default
	case conditions.IsLate:
		return ir.LateSublink
	case len(packet.Payload) >= minBulkSize:
		return ir.BulkSublink
	case conditions.Now >= c.CongestedUntil && !conditions.HasRateLimit:
		c.Flows = nil
		return c.Default
	}
	c.decayFlows(conditions.Now)
	counted, maxBytes := c.countPacket(packet)
	// The two thresholds differ, because each change of sublink reorders the flow's packets.
	switch {
	case counted.Sublink == 0 && counted.Bytes >= max(maxBytes/2, minIsolatedBytes):
		counted.Sublink = l.findFreeSublink()
	case counted.Bytes < maxBytes/8:
		counted.Sublink = 0
	}
	if counted.Sublink == 0 {
		return c.Default
	}
	return counted.Sublink
}

func (c *classifier) decayFlows(now ir.Time) {
	halvingCount := now.Sub(c.HalvedAt) / flowHalfLife
	if halvingCount <= 0 {
		return
	}
	c.HalvedAt = now
	for index := range c.Flows {
		c.Flows[index].Bytes >>= halvingCount
	}
	c.Flows = slices.DeleteFunc(c.Flows, func(counted flow) bool { return counted.Bytes == 0 })
}

// countPacket adds packet to its flow. It returns that flow and the byte count of the largest one.
func (c *classifier) countPacket(packet *ir.Packet) (counted *flow, maxBytes uint64) {
	key := getFlowKey(packet.Header)
	var smallest *flow
	for index := range c.Flows {
		other := &c.Flows[index]
		maxBytes = max(maxBytes, other.Bytes)
		if other.Key == key {
			counted = other
		} else if smallest == nil || other.Bytes < smallest.Bytes {
			smallest = other
		}
	}
	if counted == nil && len(c.Flows) < maxFlowCount {
		c.Flows = append(c.Flows, flow{Key: key})
		counted = &c.Flows[len(c.Flows)-1]
	} else if counted == nil {
		counted, *smallest = smallest, flow{Key: key}
	}
	counted.Bytes += GetPacketSize(packet.Header, packet.Payload)
	return counted, max(maxBytes, counted.Bytes)
}

// getFlowKey hashes the source, application and sender that an encoded header claims.
func getFlowKey(header []byte) uint32 {
	reader := wire.NewReader(header)
	id := ir.ReadMessageID(reader)
	key := crc32.Update(uint32(id.Source), crc32.IEEETable, []byte(id.Application))
	return crc32.Update(key, crc32.IEEETable, reader.Blob())
}

func (l *Outbound) getOutboxSize(sublink ir.Sublink) uint64 {
	if outbox := l.FindOutbox(sublink); outbox != nil {
		return outbox.batches.Size()
	}
	return 0
}

// findFreeSublink returns the isolated sublink with the smallest outbox among those that no flow has, or 0.
func (l *Outbound) findFreeSublink() (best ir.Sublink) {
	var taken ir.SublinkSet
	for _, counted := range l.Classifier.Flows {
		taken |= 1 << counted.Sublink
	}
	for sublink := ir.FirstIsolatedSublink; sublink < ir.SublinkCount; sublink++ {
		if !taken.Has(sublink) && (best == 0 || l.getOutboxSize(sublink) < l.getOutboxSize(best)) {
			best = sublink
		}
	}
	return best
}

// ApplyDelayReport moves new packets off a default sublink that has a delay, and isolates the largest flows
// of a congested link. A false report can only choose a sublink with a smaller outbox.
func (l *Outbound) ApplyDelayReport(report *ir.DelayReport, now ir.Time) {
	c, reported := &l.Classifier, report.Sublink.Index()
	if report.IsCongested {
		c.CongestedUntil = now.Add(congestionPeriod)
	}
	if reported != c.Default {
		return
	}
	bestSize := l.getOutboxSize(reported) / 2
	for sublink := range ir.DefaultSublinkCount {
		if size := l.getOutboxSize(sublink); size < bestSize {
			c.Default, bestSize = sublink, size
		}
	}
}
