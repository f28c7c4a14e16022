package gateway_test

import (
	"testing"

	"github.com/fallowmere/hopgate/internal/knownissue"
	"github.com/fallowmere/hopgate/ir"
)

func TestKnownIssueKeyIsNewAfterItsRetention(t *testing.T) {
	f := newFixture(t)
	for range 2 {
		signed := f.alpha.Sign(ir.ClientTransaction{Sequence: 1, Operations: repeatSend(1, newSend(beta))})
		expectCode(t, f.alpha.Submit(signed, func(ir.Response) {}), "")
		f.Run(ir.Second)
		f.Settle(ir.Minute)
		f.Now = f.Now.Add(ir.ProducerRetention + ir.Hour)
		f.alpha.Execute()
	}
	knownissue.Expect(t, f.Finish(ir.Minute).Executed == 2, "a repeat after the key's retention executes again")
}
