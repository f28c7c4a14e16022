package ir_test

import (
	"bytes"
	"reflect"
	"testing"

	"github.com/fallowmere/hopgate/ir"
)

func newOutcomeGroup(commitment byte, count uint64, verdict ir.Verdict) ir.OutcomeGroup {
	outcomes := ir.OutcomeRange{First: 7, Count: count, Outcome: ir.Outcome{Verdict: verdict, Result: []byte("r")}}
	return ir.OutcomeGroup{Commitment: ir.Hash{commitment}, Ranges: []ir.OutcomeRange{outcomes}}
}

func TestOutcomeGroupsRoundTripWithinTheirBounds(t *testing.T) {
	full := newOutcomeGroup(1, ir.MaxCommitted, ir.VerdictExecuted)
	groups := []ir.OutcomeGroup{full, newOutcomeGroup(0, ir.MaxAcknowledged-ir.MaxCommitted, ir.VerdictUnknown)}
	if decoded, err := ir.DecodeAcknowledgement(ir.EncodeAcknowledgement(groups)); !reflect.DeepEqual(decoded, groups) {
		t.Fatalf("decoded %v, %v", decoded, err)
	}
	decoded, err := ir.DecodeAcknowledgement(ir.EncodeAcknowledgementV1(full.Ranges))
	if err != nil || !reflect.DeepEqual(decoded, []ir.OutcomeGroup{{Ranges: full.Ranges}}) {
		t.Fatalf("decoded version 1 as %v, %v", decoded, err)
	}
	for name, invalid := range map[string][]ir.OutcomeGroup{
		"too many under a commitment": {newOutcomeGroup(1, ir.MaxCommitted+1, ir.VerdictExecuted)},
		"too many in total":           append(groups, newOutcomeGroup(1, 1, ir.VerdictExecuted)),
		"empty range":                 {newOutcomeGroup(1, 0, ir.VerdictExecuted)},
		"id_conflict":                 {newOutcomeGroup(1, 1, ir.VerdictIDConflict)},
	} {
		if _, err := ir.DecodeAcknowledgement(ir.EncodeAcknowledgement(invalid)); err == nil {
			t.Errorf("%s: the acknowledgement decodes", name)
		}
	}
}

func FuzzDecodeOutcomeGroups(f *testing.F) {
	f.Add(ir.EncodeAcknowledgement([]ir.OutcomeGroup{
		newOutcomeGroup(1, 3, ir.VerdictExecuted), newOutcomeGroup(0, 1, ir.VerdictUnknown),
	}))
	f.Fuzz(func(t *testing.T, payload []byte) {
		groups, err := ir.DecodeAcknowledgement(payload)
		if err == nil && !bytes.Equal(ir.EncodeAcknowledgement(groups), payload) &&
			!bytes.Equal(ir.EncodeAcknowledgementV1(groups[0].Ranges), payload) {
			t.Fatalf("%x is not the encoding of %v in either version", payload, groups)
		}
	})
}
