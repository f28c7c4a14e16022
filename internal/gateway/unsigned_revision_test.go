package gateway_test

import (
	"strings"
	"testing"

	"github.com/fallowmere/hopgate/internal/wire"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

func TestRecordsOfAnUnsignedRevisionAreNotParsed(t *testing.T) {
	const recordCount = 250_000
	f, records := newSeededFixture(t, 1), "["+strings.Repeat("{},", recordCount)+"{}]"
	for _, body := range []string{`{"ledgers":` + records + "}", `{"operators":{"keys":` + records + "}}"} {
		revision := append(wire.AppendBytes([]byte{registry.RevisionVersion}, body), make([]byte, len(ir.Hash{}))...)
		encoded := (&ir.RevisionTransaction{Revision: (&ir.Quorum{}).Append(revision)}).Encode()
		var err *ir.Error
		count := testing.AllocsPerRun(1, func() { err = f.alpha.Submit(encoded, nil) })
		if err == nil || count > recordCount/100 {
			t.Errorf("%.12s has the refusal %v after %.0f allocations, expected none per record", body, err, count)
		}
	}
}
