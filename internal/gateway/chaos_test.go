package gateway_test

import (
	"strconv"
	"testing"

	"github.com/fallowmere/hopgate/internal/inspect"
	"github.com/fallowmere/hopgate/internal/longtest"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// Messages with the default timeout must settle soon after the last fault, long before their deadline.
func TestRandomFaultsHeal(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	for seed := range uint8(4) {
		t.Run(strconv.Itoa(int(seed)), func(t *testing.T) {
			t.Parallel()
			f := newSeededFixture(t, seed)
			for _, ledger := range f.Ledgers {
				ledger.HasInterimBlocks = seed%2 == 1
			}
			for range 30 {
				f.injectFault()
				for range 3 {
					f.postRandomOperations()
					f.Run(ir.Duration(f.Random.IntN(1500)))
				}
			}
			for _, ledger := range f.Ledgers {
				ledger.IsDown = false
			}
			for _, record := range f.Registry.Records().Links {
				for _, id := range []ir.LinkID{record.ID, record.ID.Reverse()} {
					link := f.GetLinkByID(id)
					link.IsCut, link.Filter, link.Delay = false, nil, 0
				}
				record.Paused = false
				f.Revise(registry.Records{Links: []registry.Link{record}})
			}
			f.Finish(4 * ir.Minute)
		})
	}
}

func (f *fixture) injectFault() {
	records := f.Registry.Records()
	record, isFaulty := records.Links[f.Random.IntN(len(records.Links))], f.Random.IntN(2) == 0
	link, ledger := f.GetLinkByID(record.ID+ir.LinkID(f.Random.IntN(2))), f.Ledgers[f.Random.IntN(len(f.Ledgers))]
	switch f.Random.IntN(6) {
	case 0:
		link.IsCut = isFaulty
	case 1:
		link.Filter = func(*ir.Packet) bool { return f.Random.IntN(2) == 0 }
	case 2:
		link.Delay = ir.Duration(f.Random.IntN(8000))
	case 3:
		ledger.IsDown = true
		f.Run(ir.Duration(f.Random.IntN(15_000)))
		ledger.IsDown = false
		ledger.ChangeLeader()
	case 4:
		record.Paused = isFaulty
		f.Revise(registry.Records{Links: []registry.Link{record}})
	case 5:
		f.RotateKeys(0, *f.Registry.GetValidators(ledger.ID))
	}
}

func (f *fixture) postRandomOperations() {
	source := f.Ledgers[f.Random.IntN(len(f.Ledgers))]
	var operations []ir.Operation
	for range 20 {
		send := newSend(ir.LedgerID(1 + f.Random.IntN(len(f.Ledgers))))
		send.Ordered, send.Channel = f.Random.IntN(2) == 0, strconv.Itoa(f.Random.IntN(3))
		send.Timeout = []ir.Duration{0, 0, 0, ir.Hour, 7000}[f.Random.IntN(5)]
		send.Payload = []byte([]string{"return:ok", "fail", "send:beta"}[f.Random.IntN(3)])
		operations = append(operations, send)
	}
	overdue := source.ListUnsettled(inspect.UnsettledCursor{}, 2, inspect.UnsettledFilter{OverdueOnly: true}, f.Now)
	for _, status := range overdue {
		operations = append(operations, []ir.Operation{&ir.Cancel{ID: status.Header.ID}, &ir.Retry{ID: status.Header.ID}}[f.Random.IntN(2)])
	}
	source.Post(operations...)
	source.GetOverview(f.Now)
}
