package agents_test

import (
	"testing"
	"time"

	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/protocol/committee"
)

// forgeries put one end of a link from source to destination ahead of the other.
var forgeries = map[string]func(f *fixture, link ir.LinkID){
	"cursor at the outbox's end": func(f *fixture, link ir.LinkID) {
		for _, outbox := range f.GetGateway(source).ListOutboxes() {
			if outbox.Link == link {
				f.submitFalseCursor(link, outbox.Next-1)
			}
		}
	},
	"cursor far ahead": func(f *fixture, link ir.LinkID) { f.submitFalseCursor(link, 1<<50) },
	"outbox start far ahead": func(f *fixture, link ir.LinkID) {
		start := ir.OutboxStart{Link: link, Sequence: 1 << 50}
		f.submit(destination, &ir.SkipTransaction{Start: start, Certificate: f.certify(source, start)})
	},
}

func (f *fixture) certify(id ir.LedgerID, statement ir.Statement) ir.Quorum {
	validators := f.Registry.GetValidators(id)
	return f.sign(validators, validators.Epochs[0].Threshold, ir.HashStatement(f.Registry.Network(), statement.Encode()))
}

func (f *fixture) submitFalseCursor(link ir.LinkID, sequence uint64) {
	cursor := ir.Cursor{Link: link, Sequence: sequence}
	f.submit(source, &ir.CursorTransaction{Cursor: cursor, Certificate: f.certify(destination, cursor)})
}

// forgeWithoutRelayers runs fill and then forge while no relayer can deliver, and waits until every message settles.
func (f *fixture) forgeWithoutRelayers(link ir.LinkID, fill func(), forge func(*fixture, ir.LinkID)) {
	for _, name := range f.profile.From.Relayers {
		f.World.Crash(name)
	}
	fill()
	forge(f, link)
	for _, name := range f.profile.From.Relayers {
		f.Start(name)
	}
	f.waitUntil(2*time.Minute, "every message settles", func() bool { return f.savedCount > 0 && f.getOverview(source).Totals.Settled == f.savedCount })
	if f.getOverview(destination).Refusals[ir.CodeSequenceGap] == 0 {
		f.t.Error("the receiver logged no skip")
	}
}

func TestLinkRecoversFromAFalsePosition(t *testing.T) {
	for name, forge := range forgeries {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runForEachProtocol(t, func(_ *testing.T, f *fixture) {
				f.send(sendInterval)
				f.waitForExecution(time.Second)
				f.forgeWithoutRelayers(linkID, func() { f.send(5 * sendInterval) }, forge)
				f.send(5 * sendInterval)
				f.waitForExecution(time.Second)
				f.waitForRelease()
			})
		})
	}
}

func TestSettlementLinkRecoversFromAFalsePosition(t *testing.T) {
	for name, forge := range forgeries {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, link := newFixture(t, committee.Name, 0), ir.GetSettlementLink(source, destination)
			for _, attestor := range f.profile.KeySets[committee.RoleAttestor].Members {
				f.World.Crash(attestor)
			}
			f.forgeWithoutRelayers(link, func() {
				f.sendWithTimeout(2 * ir.Second)
				f.waitUntil(time.Minute, "the expiry is in the outbox", func() bool { return f.GetGateway(source).ReadBatch(link, 1) != nil })
			}, forge)
			if totals := f.getOverview(destination).Totals; totals.Failed != 1 || totals.Executed != 0 {
				t.Errorf("the destination's totals are %+v, expected one failure", totals)
			}
		})
	}
}
