package lightclient_test

import (
	"testing"

	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/protocol/lightclient"
	"github.com/fallowmere/hopgate/protocol/protocoltest"
	"github.com/fallowmere/hopgate/registry"
)

type step = protocoltest.Step

var deliver, unfreeze = protocoltest.Deliver, protocoltest.Unfreeze()

func newHeader(height uint64, time ir.Time, root byte) ir.Checkpoint {
	return ir.Checkpoint{Ledger: protocoltest.Sender, Height: height, Time: time, Root: ir.Hash{root}}
}

func showConflict(first, second ir.Checkpoint, expected ir.Code) step {
	return protocoltest.Execute(lightclient.EncodeConflict(first, ir.Quorum{}, second, ir.Quorum{}), expected)
}

func TestLinkState(t *testing.T) {
	genuine, forged, later, future := newHeader(5, 50, 1), newHeader(5, 50, 2), newHeader(6, 50, 3), newHeader(4, 900, 4)
	foreign := forged
	foreign.Ledger++
	for _, test := range []struct {
		name        string
		steps       []step
		isFrozen    bool
		reportCount int
	}{
		{"several batches of one checkpoint", []step{deliver(genuine, ""), deliver(genuine, ""), deliver(later, "")}, false, 0},
		{"two roots at one height", []step{deliver(genuine, ""), deliver(forged, ir.CodeLinkFrozen), deliver(later, ir.CodeLinkFrozen)}, true, 0},
		{"decreasing time", []step{deliver(future, ""), deliver(genuine, ir.CodeLinkFrozen)}, true, 0},
		{"decreasing height", []step{deliver(later, ""), deliver(genuine, ir.CodeLinkFrozen)}, true, 0},
		{"unfreeze forgets a forged header", []step{deliver(future, ""), deliver(genuine, ir.CodeLinkFrozen), unfreeze, deliver(genuine, "")}, false, 0},
		{"proof", []step{showConflict(genuine, forged, ""), showConflict(genuine, forged, ir.CodeDuplicateBatch), deliver(genuine, ir.CodeLinkFrozen)}, true, 1},
		{"old proof", []step{showConflict(genuine, forged, ""), unfreeze, showConflict(forged, genuine, ir.CodeDuplicateBatch), deliver(genuine, "")}, false, 1},
		{"old forged time with a new header", []step{showConflict(future, genuine, ""), unfreeze, showConflict(future, later, ir.CodeDuplicateBatch)}, false, 1},
		{"new proof", []step{showConflict(genuine, forged, ""), unfreeze, showConflict(genuine, newHeader(5, 50, 9), "")}, true, 2},
		{"unfreeze before the freeze", []step{unfreeze, showConflict(genuine, forged, "")}, true, 1},
		{"invalid proofs", []step{
			showConflict(genuine, genuine, ir.CodeInvalidArgument), showConflict(genuine, later, ir.CodeInvalidArgument),
			showConflict(genuine, foreign, ir.CodeWrongEndpoint), protocoltest.Execute([]byte{1, 2}, ir.CodeMalformed),
		}, false, 0},
	} {
		link := protocoltest.NewLink(lightclient.Protocol{})
		if err := link.Run(test.steps...); err != nil {
			t.Errorf("%s: %v", test.name, err)
		}
		if status := link.Protocol.GetStatus(&link.Link); (status.Blocked != "") != test.isFrozen || len(link.Reports) != test.reportCount {
			t.Errorf("%s: status %+v with reports %v", test.name, status, link.Reports)
		}
	}
}

func TestLinkStateAcrossRestore(t *testing.T) {
	restore := step{Run: func(link *protocoltest.Link) *ir.Error { link.Profile.From.Incarnation++; return nil }}
	lost, restored := newHeader(9, 90, 1), newHeader(ir.IncarnationSpan+5, 50, 2)
	for name, steps := range map[string][]step{
		"earlier time in the new incarnation": {deliver(lost, ""), restore, deliver(restored, "")},
		"earlier time after a second restore": {
			restore, deliver(restored, ""), restore, deliver(newHeader(2*ir.IncarnationSpan+5, 40, 3), ""),
		},
		"sender lacks the revision, lower height": {
			deliver(lost, ""), restore, deliver(newHeader(4, 95, 3), ""), deliver(restored, ""),
		},
		"sender lacks the revision, same height": {deliver(lost, ""), restore, deliver(newHeader(9, 95, 3), "")},
		"receiver lacks the revision": {
			deliver(lost, ""), deliver(restored, ir.CodeLinkFrozen), restore, deliver(restored, ""),
		},
		"conflict within the new incarnation": {
			restore, deliver(restored, ""), deliver(newHeader(restored.Height+1, 49, 3), ir.CodeLinkFrozen),
		},
		"earlier incarnation after the new one": {restore, deliver(restored, ""), deliver(lost, ir.CodeLinkFrozen)},
	} {
		if err := protocoltest.NewLink(lightclient.Protocol{}).Run(steps...); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestSettlementLinkHasNoState(t *testing.T) {
	link := protocoltest.NewLink(lightclient.Protocol{})
	link.Profile.ID = ir.GetSettlementLink(1, 2)
	first, second := newHeader(5, 50, 1), newHeader(5, 50, 2)
	if err := link.Run(deliver(first, ""), deliver(second, ""), showConflict(first, second, ir.CodeInvalidArgument)); err != nil || len(link.Entries) > 0 {
		t.Errorf("error %v with %d stored entries", err, len(link.Entries))
	}
}

func TestRevocationDiscardsTheLastCheckpoint(t *testing.T) {
	revoke := step{Run: func(link *protocoltest.Link) *ir.Error {
		validators := link.Profile.Validators
		validators.Epochs = append(validators.Epochs, registry.Epoch{Revoked: true})
		return nil
	}}
	forged, genuine, conflicting := newHeader(1<<30, 900, 1), newHeader(5, 50, 2), newHeader(5, 50, 3)
	for rulesVersion, steps := range map[uint32][]step{
		2: {deliver(forged, ""), revoke, deliver(genuine, ir.CodeLinkFrozen)},
		3: {
			deliver(forged, ""), revoke, deliver(genuine, ""), deliver(conflicting, ir.CodeLinkFrozen),
			revoke, deliver(genuine, ir.CodeLinkFrozen),
		},
	} {
		link := protocoltest.NewLink(lightclient.Protocol{})
		link.Profile.To.RulesVersion = rulesVersion
		if err := link.Run(steps...); err != nil {
			t.Errorf("rules version %d: %v", rulesVersion, err)
		}
	}
}
