package outcomelog_test

import (
	"bytes"
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/fallowmere/hopgate/internal/outcomelog"
	"github.com/fallowmere/hopgate/ir"
)

func TestRecordsHoldEveryEntryInOrder(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var encoder outcomelog.Encoder
	var expected, decoded []outcomelog.Entry
	decodeRecord := func() {
		var record outcomelog.Record
		if err := record.Decode(bytes.Clone(encoder.TakeRecord())); err != nil || record.Time != 7 || len(record.Entries) > 1000 {
			t.Fatalf("the record has the time %d, %d entries and the error %v", record.Time, len(record.Entries), err)
		}
		decoded = append(decoded, record.Entries...)
	}
	for sequence := range uint64(2500) {
		entry := outcomelog.Entry{
			Origin:   outcomelog.Origin{Stream: ir.Stream{Source: 1, Destination: 2, Application: "inbox"}, Caller: "ab"[random.IntN(3):]},
			Sequence: sequence, IsResolved: random.IntN(2) == 0,
			Outcome: ir.Outcome{Verdict: ir.Verdict(1 + random.IntN(7)), Result: make([]byte, 1+sequence/2000*1000)},
		}
		if expected = append(expected, entry); encoder.AddEntry(&entry, 7) {
			decodeRecord()
		}
	}
	if decodeRecord(); !reflect.DeepEqual(decoded, expected) {
		t.Errorf("the %d decoded entries differ from the %d added ones", len(decoded), len(expected))
	}
}

func TestParseCursorAcceptsOnlyTheTextOfACursor(t *testing.T) {
	for _, expected := range []outcomelog.Cursor{{}, {Ledger: 1}, {Ledger: 1, Index: 2, Time: 3, Count: 4}} {
		if cursor, err := outcomelog.ParseCursor(expected.String()); err != nil || cursor != expected {
			t.Errorf("the cursor %q was parsed as %v with the error %v", expected, cursor, err)
		}
	}
	for _, text := range []string{"0", "17", "1-2-3", "1-2-3-4-5", "1-2-3-4x", "1-0-3-4", "1-2-3-0", "0-0-0-0", "99999999999-2-3-4"} {
		if _, err := outcomelog.ParseCursor(text); err == nil {
			t.Errorf("the cursor %q was accepted", text)
		}
	}
}
