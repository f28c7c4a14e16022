package sim

import (
	"testing"

	"github.com/fallowmere/hopgate/event"
	"github.com/fallowmere/hopgate/internal/audit"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

func TestRestoreMayTruncateOnlyUnservedBlocks(t *testing.T) {
	for name, block := range map[string]*blockRecord{
		"of a serving leader":      {height: 1, time: 200},
		"of a waiting leader":      {height: 1, time: 200, precedesService: true},
		"from before the rollback": {height: 1, time: 50},
	} {
		for servedHeight, expected := range map[uint64]bool{0: true, 1: false} {
			l := &ledgerState{blocks: []*blockRecord{{}, block}}
			r := &rollback{
				ledger: l, time: 100, maxBlockTime: 100, restoreRevision: 1, served: serviceRecord{height: servedHeight},
			}
			if actual := r.mayTruncate(l, 1); actual != expected {
				t.Errorf("mayTruncate is %t for a block %s with servedHeight %d, expected %t",
					actual, name, servedHeight, expected)
			}
		}
	}
}

func TestCheckpointOfInactiveKeysIsNotWitnessed(t *testing.T) {
	certified := &ir.CheckpointTransaction{Checkpoint: ir.Checkpoint{Ledger: 1, Height: 558}, Certificate: ir.Quorum{Epoch: 4}}
	for code, expected := range map[ir.Code]bool{"": true, ir.CodeDuplicateBatch: true, ir.CodeInactiveProfile: false} {
		var response []byte
		if code != "" {
			response = (&ir.Response{Err: ir.Errorf(code, "refused")}).Encode()
		}
		r := &rollback{ledger: &ledgerState{id: 1}}
		r.recordWitnessed([][]byte{certified.Encode()}, [][]byte{response})
		if actual := r.isWitnessed(552); actual != expected {
			t.Errorf("isWitnessed is %t after a response with the code %q, expected %t", actual, code, expected)
		}
	}
}

func TestOnlyAnAllowedExecutionSupersedesALostFailure(t *testing.T) {
	allowed, kept := &messageRecord{isDecidedTwice: true}, &blockRecord{}
	failure, execution := event.Event{Kind: event.Decided, Verdict: ir.VerdictCancelled}, decision{allowed, ir.VerdictExecuted, kept}
	for name, test := range map[string]struct {
		lost     event.Event
		last     decision
		expected bool
	}{
		"an allowed execution":          {failure, execution, true},
		"a forbidden execution":         {failure, decision{&messageRecord{}, ir.VerdictExecuted, kept}, false},
		"an execution that is lost":     {failure, decision{allowed, ir.VerdictExecuted, &blockRecord{isLost: true}}, false},
		"a second failure":              {failure, decision{allowed, ir.VerdictExpired, kept}, false},
		"a second execution":            {event.Event{Kind: event.Decided, Verdict: ir.VerdictExecuted}, execution, false},
		"an event of another kind":      {event.Event{Kind: event.Refused}, execution, false},
		"an ID that is not decided yet": {failure, decision{}, false},
	} {
		l := &ledgerState{decisions: map[ir.MessageID]decision{test.lost.ID: test.last}}
		if actual := l.isSupersededFailure(test.lost); actual != test.expected {
			t.Errorf("isSupersededFailure is %t for %s, expected %t", actual, name, test.expected)
		}
	}
}

func TestAuditLacksASupersededFailureOnlyOfALostBlock(t *testing.T) {
	failure := event.Event{Kind: event.Decided, Verdict: ir.VerdictCancelled}
	execution := decision{&messageRecord{isDecidedTwice: true}, ir.VerdictExecuted, &blockRecord{}}
	for isLost, expectedCount := range map[bool]int{false: 1, true: 0} {
		var log auditLog
		block := &blockRecord{events: event.Block{Events: []event.Event{failure}}}
		log.addBlock(&ledgerState{id: 1, decisions: map[ir.MessageID]decision{failure.ID: execution}}, block)
		block.isLost = isLost // A block is lost after it was added.
		eventCount := 0
		countEvent := func(ir.Stream) bool {
			eventCount++
			return false
		}
		log.inputs[0].record(audit.New(audit.Config{Registry: new(registry.Registry), IncludesStream: countEvent}))
		if eventCount != expectedCount {
			t.Errorf("the audit got %d events with isLost %t, expected %d", eventCount, isLost, expectedCount)
		}
	}
}
