package live

import (
	"context"
	"testing"

	"github.com/fallowmere/hopgate/event"
	"github.com/fallowmere/hopgate/ir"
)

func TestMalformedRecordStopsItsLog(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	follower, p := &Follower{}, &position{name: "A", stopReader: cancel}
	var block event.Block
	valid := event.AppendBlockHeader(nil, 2, 2, 1)
	if err := block.Decode(valid); err != nil {
		t.Fatal(err)
	}
	follower.auditRecord(receivedRecord{position: p, index: 1, encoded: []byte{0xff}}, &block)
	follower.auditRecord(receivedRecord{position: p, index: 2, encoded: valid}, &block)
	if failure := p.failure.Load(); failure == nil || ir.GetCode(*failure) != ir.CodeMalformed {
		t.Errorf("the log has no failure with the code %s", ir.CodeMalformed)
	}
	if ctx.Err() == nil || p.last.Load() != 0 {
		t.Errorf("the reader's context has the error %v and the last audited index is %d, expected a cancellation and 0", ctx.Err(), p.last.Load())
	}
}
