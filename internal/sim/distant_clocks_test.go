package sim_test

import (
	"math"
	"strings"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/app"
	"github.com/fallowmere/hopgate/apps/inbox"
	"github.com/fallowmere/hopgate/event"
	"github.com/fallowmere/hopgate/internal/audit"
	"github.com/fallowmere/hopgate/internal/inspect"
	"github.com/fallowmere/hopgate/internal/topology"
	"github.com/fallowmere/hopgate/internal/virtualnet"
	"github.com/fallowmere/hopgate/ir"
)

const (
	sender, receiver, downstream ir.LedgerID = 1, 2, 3
	clockLead                                = 10 * time.Second
)

// distantNetwork is a chain of three ledgers. The first link is optimistic.
type distantNetwork struct {
	*virtualnet.Network
	t *testing.T
}

// sendWithDistantClocks starts a distantNetwork and sends one message from sender. The clocks of the
// ledgers before destination are clockLead ahead.
func sendWithDistantClocks(t *testing.T, destination ir.LedgerID, timeout ir.Duration) distantNetwork {
	description, err := topology.Parse([]byte(`
ledgers: [{name: a, replicas: 4, finality_delay_ms: 200}, {name: b, replicas: 4, finality_delay_ms: 200}, {name: c, replicas: 4, finality_delay_ms: 200}]
links: [{between: [a, b], protocol: optimistic}, {between: [b, c], protocol: light_client}]`))
	if err != nil {
		t.Fatal(err)
	}
	network, err := virtualnet.New(description, virtualnet.Options{
		Seed: 1, Applications: []app.Application{inbox.Application{}}, ChallengeWindow: 2 * ir.Second,
		GetClockOffset: func(process string) time.Duration {
			for _, ledger := range description.Ledgers[:destination-sender] {
				if strings.HasPrefix(process, ledger.Name+"-r") {
					return clockLead
				}
			}
			return 0
		},
	})
	if err != nil {
		t.Fatal(err)
	}
	n := distantNetwork{Network: network, t: t}
	n.World.RunFor(2 * time.Second)
	send := &ir.Send{Destination: destination, Application: inbox.Name, Timeout: timeout, Payload: []byte("payload")}
	n.Submit(sender, n.SignOperations(sender, send), func(response ir.Response) {
		if response.Err != nil || response.Results[0].Err != nil {
			t.Fatalf("the send is refused: %+v", response)
		}
	})
	return n
}

// setClockOffset steps the clocks of a ledger. It follows them if a neighbour has that time.
func (n distantNetwork) setClockOffset(id ir.LedgerID, offset time.Duration) {
	for _, name := range n.Registry.GetValidators(id).Members {
		n.World.SetClockOffset(name, offset)
	}
}

// auditAfter runs the network for duration, audits all events, and checks the destination's verdict,
// which is 0 without a decision. It returns the number of window_open refusals by downstream.
func (n distantNetwork) auditAfter(duration time.Duration, expectation audit.Expectation, expected ir.Verdict) (refusalCount int) {
	n.t.Helper()
	n.World.RunFor(duration)
	auditor, verdict := audit.New(audit.Config{Registry: n.Registry}), ir.Verdict(0)
	for id := sender; id <= downstream; id++ {
		for _, record := range n.GetGateway(id).ReadLog(inspect.LogEvents, 0, math.MaxInt32).Records {
			var block event.Block
			if err := block.Decode(record); err != nil {
				n.t.Fatal(err)
			}
			auditor.RecordBlock(id, &block)
			for _, e := range block.Events {
				if e.Kind == event.Decided {
					verdict = e.Verdict
				} else if e.Kind == event.Refused && id == downstream && e.Refusal.Err.Code == ir.CodeWindowOpen {
					refusalCount++
				}
			}
		}
	}
	if report := auditor.Finish(expectation); report.GetVerdict() != audit.VerdictClean || report.Saved != 1 || verdict != expected {
		n.t.Fatalf("the verdict is %s after %d refusals, expected %s. %s", verdict, refusalCount, expected, report.FormatText())
	}
	return refusalCount
}

func TestReceiverWithSlowClockOnlyDelaysMessage(t *testing.T) {
	n := sendWithDistantClocks(t, receiver, 0)
	n.auditAfter(clockLead+3*time.Second, audit.ExpectDecided, ir.VerdictExecuted)
	n.auditAfter(time.Minute, audit.ExpectSettled, ir.VerdictExecuted)
}

func TestRefusedMessageExecutesOnceClocksAgree(t *testing.T) {
	n := sendWithDistantClocks(t, downstream, 0)
	if n.auditAfter(time.Minute, audit.ExpectNothing, 0) == 0 {
		t.Error("no window_open refusal")
	}
	n.setClockOffset(downstream, clockLead)
	n.auditAfter(5*time.Minute, audit.ExpectSettled, ir.VerdictExecuted)
}

func TestRefusedMessageExpiresIfClocksNeverAgree(t *testing.T) {
	n := sendWithDistantClocks(t, downstream, ir.Minute)
	if n.auditAfter(5*time.Minute, audit.ExpectSettled, ir.VerdictExpired) == 0 {
		t.Error("no window_open refusal")
	}
}
