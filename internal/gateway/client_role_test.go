package gateway_test

import (
	"testing"

	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// A writer or an agent can submit what a reader has signed, so the API's check is not enough.
func TestOnlyWritersSignTransactions(t *testing.T) {
	f := newFixture(t)
	for role, expectedCode := range map[registry.ClientRole]ir.Code{
		registry.ClientMonitor: ir.CodeUnauthorized, registry.ClientReader: ir.CodeUnauthorized,
		registry.ClientWriter: "",
	} {
		savedCount := f.alpha.GetOverview(f.Now).Totals.Saved
		record := *f.Registry.GetClient("admin")
		record.SetRole(role)
		f.Revise(registry.Records{Clients: []registry.Client{record}})
		signed := f.alpha.Sign(ir.ClientTransaction{
			Sender: "admin", Producer: f.alpha.NewProducer(), Sequence: 1, Operations: []ir.Operation{newSend(beta)},
		})
		expectCode(t, f.alpha.Submit(signed, nil), expectedCode)
		var applied *ir.Response
		f.alpha.Include(signed, func(response ir.Response) { applied = &response })
		f.RunUntil(ir.Minute, "the transaction is applied", func() bool { return applied != nil })
		expectCode(t, applied.Err, expectedCode)
		expectEqual(t, "whether a message is saved",
			f.alpha.GetOverview(f.Now).Totals.Saved > savedCount, expectedCode == "")
	}
}
