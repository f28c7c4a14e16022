package client_test

import (
	"context"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/ir"
	hopgatev1 "github.com/fallowmere/hopgate/proto/hopgate/v1"
)

func (l *fakeLedger) ListRevisions(
	context.Context, *connect.Request[hopgatev1.ListRevisionsRequest],
) (*connect.Response[hopgatev1.ListRevisionsResponse], error) {
	return connect.NewResponse(&hopgatev1.ListRevisionsResponse{
		TimeMs: l.timeMs.Load(), Incarnation: l.incarnation.Load(), RulesVersion: l.rulesVersion.Load(),
	}), nil
}

func TestClientWhoseClockIsAheadUsesTheLedgerTime(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		startedAt := time.Now()
		ledgerStart := startedAt.Add(-3 * time.Hour).Truncate(time.Millisecond)
		expectLedgerTime := func(name string, actual time.Time) {
			if elapsed := actual.Sub(ledgerStart); elapsed < 0 || elapsed > time.Since(startedAt) {
				t.Errorf("%s is %v, expected the ledger's time, which started at %v", name, actual, ledgerStart)
			}
		}
		ledger, sdk := startFakeLedgerWithTimeout(t, time.Minute, func(transaction *ir.ClientTransaction) fault {
			expectLedgerTime("KeyCreatedAt", transaction.KeyCreatedAt.Std())
			expectLedgerTime("the start of the validity", transaction.ValidUntil.Add(-ir.DefaultValidity).Std())
			return fault{}
		})
		ledger.rulesVersion.Store(3)
		// The poll of A gets no time, so only the heartbeat can correct the clock there.
		if keyTime, err := sdk.GetKeyTime(t.Context(), "A"); err != nil || keyTime.UnixMilli() < startedAt.UnixMilli() {
			t.Errorf("GetKeyTime returned %v and %v, expected the local time", keyTime, err)
		}
		ledger.timeMs.Store(uint64(ledgerStart.UnixMilli()))
		if _, err := sdk.Send(t.Context(), "A", client.Message{Destination: "B"}); err != nil {
			t.Error(err)
		}
		keyTime, err := sdk.GetKeyTime(t.Context(), "B")
		if err != nil {
			t.Fatal(err)
		}
		expectLedgerTime("the result of GetKeyTime", keyTime)
	})
}

func TestLaterTransactionsAreValidDespiteClockSkew(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		for name, test := range map[string]struct{ reportedLag, actualLag time.Duration }{
			"client 30 h ahead":          {30 * time.Hour, 30 * time.Hour},
			"ledger stepped 2 h forward": {2 * time.Hour, 0},
		} {
			ledger, sdk := startFakeLedgerWithTimeout(t, time.Minute, func(transaction *ir.ClientTransaction) fault {
				validity := time.Until(transaction.ValidUntil.Std()) + test.actualLag
				if transaction.Sequence > 1 && (validity < 0 || validity > ir.MaxValidity.Std()) {
					return fault{refusal: ir.CodeInvalidArgument}
				}
				return fault{}
			})
			ledger.timeMs.Store(uint64(time.Now().Add(-test.reportedLag).UnixMilli()))
			for index := range 3 {
				if _, err := sdk.Send(t.Context(), "A", client.Message{Destination: "B"}); err != nil {
					t.Errorf("%s: message %d has the error %v", name, index, err)
				}
			}
		}
	})
}

func TestRefusedTransactionIsSentAgainWithItsFirstSignature(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		const ledgerLag = 3 * time.Hour
		ledgerStart := time.Now().Add(-ledgerLag)
		var transmissions []ir.ClientTransaction
		ledger, sdk := startFakeLedgerWithTimeout(t, time.Minute, func(transaction *ir.ClientTransaction) fault {
			if transmissions = append(transmissions, *transaction); len(transmissions) < 3 {
				return fault{refusal: ir.CodeOverloaded}
			}
			return fault{}
		})
		ledger.timeMs.Store(uint64(ledgerStart.UnixMilli()))
		if _, err := sdk.Send(t.Context(), "A", client.Message{Destination: "B"}); err != nil {
			t.Fatal(err)
		}
		ledger.mutex.Lock()
		defer ledger.mutex.Unlock()
		for index, sent := range transmissions {
			signedAt := sent.ValidUntil.Add(-ir.DefaultValidity).Std()
			if sent.Signature != transmissions[0].Signature || signedAt.Sub(ledgerStart) > ledgerLag/2 {
				t.Errorf("transmission %d is dated %v, expected the first signature and about %v", index, signedAt, ledgerStart)
			}
		}
	})
}
