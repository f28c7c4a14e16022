package apptest

import (
	"fmt"

	"github.com/fallowmere/hopgate/internal/gateway/gatewaytest"
	"github.com/fallowmere/hopgate/ir"
)

// maxRandomDelay bounds the delay that InjectRandomFault gives a link.
const maxRandomDelay = 8 * ir.Second

// Stop halts the ledger, as the loss of its quorum does. Its calls and queries fail with
// ir.CodeUnavailable, and nothing is relayed to or from it.
func (l Ledger) Stop() { l.ledger.IsDown = true }

// Start resumes a stopped ledger with its state and a new leader.
func (l Ledger) Start() {
	if l.ledger.IsDown {
		l.ledger.IsDown = false
		l.ledger.ChangeLeader()
	}
}

// IsStopped reports whether the ledger is stopped.
func (l Ledger) IsStopped() bool { return l.ledger.IsDown }

// CutLink stops relaying from one ledger to a neighbor, in that direction only. Messages wait or
// take another path. Expiry needs no link, so it still works.
func (n *Network) CutLink(from, to string) {
	n.t.Helper()
	for _, link := range n.findLinks(from, to) {
		link.IsCut = true
	}
}

// RestoreLink ends every fault of the links from one ledger to a neighbor.
func (n *Network) RestoreLink(from, to string) {
	n.t.Helper()
	for _, link := range n.findLinks(from, to) {
		restoreLink(link)
	}
}

// RestoreAll starts every stopped ledger and restores every link.
func (n *Network) RestoreAll() {
	for _, name := range n.ListLedgers() {
		n.GetLedger(name).Start()
	}
	for _, link := range n.listLinks() {
		restoreLink(link)
	}
}

// InjectRandomFault stops a ledger, or makes one direction of a link cut, slow or lossy, and returns a
// description for the test's log. The fault lasts until RestoreAll.
func (n *Network) InjectRandomFault() string {
	random, links := n.Random(), n.listLinks()
	if len(links) == 0 || random.IntN(4) == 0 {
		names := n.ListLedgers()
		name := names[random.IntN(len(names))]
		n.GetLedger(name).Stop()
		return name + " is stopped"
	}
	link := links[random.IntN(len(links))]
	name := n.harness.Registry.FormatLink(link.ID)
	switch random.IntN(3) {
	case 0:
		link.IsCut = true
		return name + " is cut"
	case 1:
		link.Delay = ir.Duration(random.Int64N(int64(maxRandomDelay)))
		return fmt.Sprintf("%s has a delay of %s", name, link.Delay.Std())
	}
	link.Filter = func(*ir.Packet) bool { return random.IntN(2) == 0 }
	return name + " drops half of its packets"
}

func restoreLink(link *gatewaytest.Link) { link.IsCut, link.Delay, link.Filter = false, 0, nil }

// listLinks returns both directions of every registered link.
func (n *Network) listLinks() (links []*gatewaytest.Link) {
	for _, record := range n.harness.Registry.Records().Links {
		links = append(links, n.harness.GetLinkByID(record.ID), n.harness.GetLinkByID(record.ID.Reverse()))
	}
	return links
}

// findLinks returns at least one link: two ledgers may have one per protocol.
func (n *Network) findLinks(from, to string) (links []*gatewaytest.Link) {
	n.t.Helper()
	for _, profile := range n.harness.Registry.GetOutbound(n.GetLedger(from).ledger.ID) {
		if profile.To.Name == to {
			links = append(links, n.harness.GetLinkByID(profile.ID))
		}
	}
	if len(links) == 0 {
		n.t.Fatalf("apptest: no link leads from %s to %s", from, to)
	}
	return links
}
