package raftlog

import (
	"reflect"
	"slices"
	"testing"

	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/ir"
)

func TestEntryKeepsItsBlocks(t *testing.T) {
	expected := []statemachine.Block{
		{Height: 5, Time: 100, Transactions: [][]byte{{1}, {2, 3}}},
		{Height: 6, Time: 100, Transactions: [][]byte{}, ClockStep: 70},
		{Height: 7, Time: 130, Transactions: [][]byte{{4}}, IsInterim: true},
	}
	blocks, _, err := DecodeEntry(4, EncodeEntry(expected, nil))
	if err != nil || !reflect.DeepEqual(blocks, expected) {
		t.Fatalf("decoded %+v with error %v, expected %+v", blocks, err, expected)
	}
	for name, data := range map[string][]byte{
		"too many blocks":               EncodeEntry(make([]statemachine.Block, MaxEntryBlockCount+1), nil),
		"no block":                      EncodeEntry(nil, nil),
		"two values of PrecedesService": EncodeEntry([]statemachine.Block{{PrecedesService: true}, {}}, nil),
	} {
		if _, _, err := DecodeEntry(0, data); err == nil {
			t.Errorf("an entry with %s is accepted", name)
		}
	}
}

func TestTermSpansAreBounded(t *testing.T) {
	var spans TermSpans
	for height := range uint64(4 * maxTermSpanCount) {
		spans = spans.AddBlock(height/2, statemachine.Block{Height: height, Time: ir.Time(height)})
	}
	expected := termSpan{term: maxTermSpanCount, firstTime: 2 * maxTermSpanCount, LastHeight: 2*maxTermSpanCount + 1}
	if len(spans) != maxTermSpanCount || spans[0] != expected {
		t.Fatalf("%d spans start with %v, expected %d and %v", len(spans), spans[0], maxTermSpanCount, expected)
	}
	encoded := spans.Encode()
	if !slices.Equal(DecodeTermSpans(encoded), spans) || DecodeTermSpans(encoded[:len(encoded)-1]) != nil {
		t.Fatal("DecodeTermSpans changes the encoded spans, or accepts a truncated encoding")
	}
}
