package linkstate

import (
	"slices"
	"time"

	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// Hints change several times per second on a busy network. Sent at once over every link, they would be its largest class
// of packets. So they follow one tree of shortest paths per origin, which all leaders derive from the registry. The
// heartbeats of the ticks still carry every advertisement over every link, except those of a wide ledger.

// A ledger with more than maxNarrowLinkCount links is wide. Its leader would spend most of a core on sending each hint to
// all neighbours and getting it from all (journal/measurements/one-core-machines.md). So its links carry hints only
// along their trees, and it passes them on only at its ticks.
const maxNarrowLinkCount = 32

func (s *session) isWide(ledger ir.LedgerID) bool {
	return len(s.registry.GetOutbound(ledger)) > maxNarrowLinkCount
}

// getFlushInterval returns the least time between two flushes, each of which may send to all neighbours.
func (s *session) getFlushInterval() time.Duration {
	return minFlushInterval * time.Duration(1+(len(s.neighbours)-1)/maxNarrowLinkCount)
}

// listAdvertisements returns those with a serial above afterSerial that peer should get.
func (s *session) listAdvertisements(peer *neighbour, afterSerial uint64) (selected []*advertisement) {
	all := s.database.listAfter(afterSerial)
	if !s.isWide(s.monitor.config.Ledger) && !s.isWide(peer.ledger) {
		return all
	}
	for _, advertised := range all {
		if advertised.floodSerial > afterSerial || slices.Contains(s.floodTrees.listChildren(advertised.ledger), peer.ledger) {
			selected = append(selected, advertised)
		}
	}
	return selected
}

// floodTrees has the children of the ledger self in each origin's tree.
type floodTrees struct {
	registry *registry.Registry
	self     ir.LedgerID
	children map[ir.LedgerID][]ir.LedgerID
}

func newFloodTrees(current *registry.Registry, self ir.LedgerID) floodTrees {
	return floodTrees{registry: current, self: self, children: map[ir.LedgerID][]ir.LedgerID{}}
}

func (t *floodTrees) listChildren(origin ir.LedgerID) []ir.LedgerID {
	children, isKnown := t.children[origin]
	if isKnown {
		return children
	}
	isReached := map[ir.LedgerID]bool{origin: true}
	for queue := []ir.LedgerID{origin}; len(queue) > 0; queue = queue[1:] {
		previousLength := len(queue)
		for _, profile := range t.registry.GetOutbound(queue[0]) {
			if hasHeartbeats(profile) && !isReached[profile.To.ID] {
				isReached[profile.To.ID], queue = true, append(queue, profile.To.ID)
			}
		}
		if queue[0] == t.self {
			children = slices.Clone(queue[previousLength:])
			break
		}
	}
	t.children[origin] = children
	return children
}

// addAdvertisement stores added, and selects the neighbours that get it with the next flush. A change of faults goes to
// all of them, and so does everything while a tree may be cut.
func (s *session) addAdvertisement(added *advertisement) {
	var previousReports []ir.LinkReport
	if previous := s.database.byLedger[added.ledger]; previous != nil {
		previousReports, added.floodSerial = previous.reports, previous.floodSerial
	}
	s.database.insert(added)
	hasNewFaults := !slices.Equal(previousReports, added.reports)
	isForAll := hasNewFaults || s.database.hasUnreachableLink()
	if isForAll || added.floodSerial == 0 {
		added.floodSerial = added.serial
	}
	if !hasNewFaults && s.isWide(s.monitor.config.Ledger) {
		return
	}
	children := s.floodTrees.listChildren(added.ledger)
	for _, peer := range s.neighbours {
		if isForAll || slices.Contains(children, peer.ledger) {
			peer.urgentSerial = added.serial
		}
	}
}

func (d *database) hasUnreachableLink() bool {
	return slices.ContainsFunc(d.advertisements, func(advertised *advertisement) bool {
		return slices.ContainsFunc(advertised.reports, func(report ir.LinkReport) bool { return report.Fault == ir.LinkUnreachable })
	})
}
