package linkstate

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/internal/actor"
	"github.com/fallowmere/hopgate/internal/actor/actortest"
	"github.com/fallowmere/hopgate/internal/congestion"
	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/internal/topology"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/protocol/standard"
	"github.com/fallowmere/hopgate/registry"
	"github.com/fallowmere/hopgate/signature"
)

const alpha, beta, gamma ir.LedgerID = 1, 2, 3

// fixture is the leader of alpha, in a line with beta and gamma. It records what its Monitor includes.
type fixture struct {
	statemachine.Machine
	*topology.Network
	world    *actortest.World
	monitor  *Monitor
	included []ir.LinkReport
	limits   congestion.Table
	// receiverLevel is the last argument of ExchangeTickLevels.
	receiverLevel int
}

func (*fixture) Start()                                                 {}
func (*fixture) Receive(string, []byte)                                 {}
func (*fixture) RecordNeighbourLeader(ir.LedgerID, string)              {}
func (*fixture) Disconnect(string)                                      {}
func (*fixture) GetLeadership() (string, bool)                          { return "", true }
func (*fixture) GetTime() ir.Time                                       { return 1000 }
func (*fixture) CheckRollback() *ir.Error                               { return nil }
func (*fixture) GetInboundProgress(ir.LinkID, ir.Time) Progress         { return Progress{} }
func (*fixture) GetNextBatchTime(ir.LinkID, uint64) ir.Time             { return 0 }
func (*fixture) FindLastBatch(ir.LinkID, uint64) uint64                 { return 0 }
func (*fixture) ListLinkReports() []ir.LinkReport                       { return nil }
func (*fixture) GetNextTick() (_, _ time.Duration)                      { return }
func (*fixture) GetMedianUtilization() float64                          { return 0 }
func (*fixture) GetLags() (_, _ statemachine.Lag)                       { return }
func (*fixture) SetPendingFaults([]ir.LinkID, ir.Time)                  {}
func (*fixture) SetCurrentLoad(ir.LoadReport)                           {}
func (*fixture) GetLoggedLoad() *ir.LoadReport                          { return &ir.LoadReport{} }
func (*fixture) GetArrivals(ir.LinkID, ir.Time) (_ congestion.Arrivals) { return }
func (f *fixture) GetLimits() *congestion.Table                         { return &f.limits }
func (f *fixture) GetRegistry() *registry.Registry                      { return f.Registry }

func (f *fixture) Inspect(visit func(statemachine.Machine)) bool {
	visit(f)
	return true
}

func (f *fixture) ExchangeTickLevels(receiverLevel int, _ bool) int {
	f.receiverLevel = receiverLevel
	return 2
}

func (f *fixture) Include(transaction []byte) bool {
	decoded, _ := ir.DecodeTransaction(transaction)
	f.included = append(f.included, *decoded.(*ir.LinkReport))
	return true
}

func newFixture(t testing.TB) *fixture {
	description, err := topology.Parse([]byte(`
ledgers: [
  {name: alpha, replicas: 4, finality_delay_ms: 200},
  {name: beta, replicas: 4, finality_delay_ms: 200},
  {name: gamma, replicas: 4, finality_delay_ms: 200}]
links: [{between: [alpha, beta], protocol: light_client}, {between: [beta, gamma], protocol: light_client}]`))
	if err != nil {
		t.Fatal(err)
	}
	f := &fixture{world: actortest.NewWorld(1, actortest.Options{})}
	f.Network, err = topology.Build(description, topology.Options{Protocols: standard.NewSet(), Random: rand.NewChaCha8([32]byte{})})
	if err != nil {
		t.Fatal(err)
	}
	f.world.Start(f.getReplica(alpha), func(env actor.Environment) actor.Actor {
		f.monitor = NewMonitor(env, f, Config{
			Ledger: alpha, Keyring: f.ProcessKeys[env.Name()], Signatures: signature.NewVerifier(16),
		})
		return f.monitor
	})
	return f
}

func (f *fixture) getReplica(id ir.LedgerID) string { return f.Registry.GetValidators(id).Members[0] }

// signReport returns the advertisement of report with the key of signer.
func (f *fixture) signReport(signer ir.LedgerID, sequence uint64, report ir.LinkReport) *advertisement {
	signed := &advertisement{ledger: signer, epoch: 1, sequence: sequence, reports: []ir.LinkReport{report}}
	_ = signed.sign(f.Registry, f.ProcessKeys[f.getReplica(signer)]) // The keyring has that key.
	return signed
}

func (f *fixture) deliverFrame(from string, frame []byte) {
	f.world.Post(f.getReplica(alpha), func() { f.monitor.Receive(from, frame) })
	f.world.RunFor(minFlushInterval + time.Millisecond)
}

func encodeHeartbeat(advertisements ...*advertisement) []byte {
	return (&heartbeat{ledger: beta, session: 1, lastSerial: 5, advertisements: advertisements}).encode()
}

func TestOnlyALedgersOwnNewestReportIsLogged(t *testing.T) {
	f := newFixture(t)
	neighbour := f.getReplica(beta)
	report := ir.LinkReport{Link: f.Registry.GetOutbound(gamma)[0].ID, Reporter: gamma, Fault: ir.LinkStalled}
	genuine := encodeHeartbeat(f.signReport(gamma, 9, report))
	forged := f.signReport(beta, 10, report)
	forged.ledger = gamma
	foreign := ir.LinkReport{Link: f.Registry.GetOutbound(alpha)[0].ID, Reporter: gamma, Fault: ir.LinkStalled}
	older := report
	older.Fault = ir.LinkSlow
	for _, step := range []struct {
		description, from string
		frame             []byte
		expectedCount     int
	}{
		{"a signature of another ledger", neighbour, encodeHeartbeat(forged), 0},
		{"a report in another ledger's advertisement", neighbour, encodeHeartbeat(f.signReport(beta, 10, report)), 0},
		{"a report about a link of other ledgers", neighbour, encodeHeartbeat(f.signReport(gamma, 8, foreign)), 0},
		{"a heartbeat from another ledger's replica", f.getReplica(gamma), genuine, 0},
		{"a heartbeat that no member has forwarded", f.getReplica(gamma), encodeForwarded(neighbour, genuine), 0},
		{"a genuine report", neighbour, genuine, 1},
		{"its repeat", neighbour, genuine, 1},
		{"an older report", neighbour, encodeHeartbeat(f.signReport(gamma, 7, older)), 1},
	} {
		f.deliverFrame(step.from, step.frame)
		if expected := slices.Repeat([]ir.LinkReport{report}, step.expectedCount); !slices.Equal(f.included, expected) {
			t.Fatalf("after %s the log has %+v, expected %+v", step.description, f.included, expected)
		}
	}
}

func TestAdvertisementOfARevokedEpochIsDroppedAndOneOfAnUnknownEpochIsAwaited(t *testing.T) {
	f := newFixture(t)
	report := ir.LinkReport{Link: f.Registry.GetOutbound(gamma)[0].ID, Reporter: gamma, Fault: ir.LinkStalled}
	signed := f.signReport(gamma, 9, report)
	future := *signed
	future.epoch++
	f.deliverFrame(f.getReplica(beta), encodeHeartbeat(&future))
	peer := f.monitor.session.neighbours[0]
	if peer.receivedSerial != 0 {
		t.Fatalf("an advertisement of an unknown epoch is acknowledged with the serial %d, expected 0", peer.receivedSerial)
	}
	f.Registry.GetValidators(gamma).GetEpoch(1).Revoked = true
	f.deliverFrame(f.getReplica(beta), encodeHeartbeat(signed))
	if peer.receivedSerial != 5 || len(f.included) > 0 {
		t.Fatalf("the acknowledged serial is %d and the log has %+v, expected 5 and nothing", peer.receivedSerial, f.included)
	}
}

func FuzzReceiveFrame(fuzzer *testing.F) {
	f := newFixture(fuzzer)
	report := ir.LinkReport{Link: f.Registry.GetOutbound(gamma)[0].ID, Reporter: gamma, Fault: ir.LinkStalled}
	frame := encodeHeartbeat(f.signReport(gamma, 9, report))
	fuzzer.Add(frame)
	fuzzer.Add(encodeForwarded(f.getReplica(beta), frame))
	fuzzer.Fuzz(func(t *testing.T, frame []byte) {
		if IsFrame(frame) {
			f.deliverFrame(f.getReplica(beta), frame)
			f.deliverFrame(f.Registry.GetValidators(alpha).Members[1], frame)
		}
		for _, included := range f.included {
			if included.Reporter != alpha && included != report {
				t.Fatalf("the log has %+v, which no ledger has signed", included)
			}
		}
	})
}
