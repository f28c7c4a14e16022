// Package audited passes the sends and events of a test network through the audit.
package audited

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/event"
	"github.com/fallowmere/hopgate/internal/audit"
	"github.com/fallowmere/hopgate/internal/audit/live"
	"github.com/fallowmere/hopgate/internal/chaos"
	"github.com/fallowmere/hopgate/internal/testnet"
	"github.com/fallowmere/hopgate/ir"
)

// Topology has two paths between alpha and beta: through hub, and a slower one through bypass.
const Topology = `
signers: {attestor: {size: 3, threshold: 2}}
ledgers:
  - {name: alpha, replicas: 4, finality_delay_ms: 100}
  - {name: hub, replicas: 4, finality_delay_ms: 100}
  - {name: beta, replicas: 4, finality_delay_ms: 100}
  - {name: bypass, replicas: 4, finality_delay_ms: 700}
links:
  - {between: [alpha, hub], protocol: committee}
  - {between: [hub, beta], protocol: light_client}
  - {between: [alpha, bypass], protocol: light_client}
  - {between: [bypass, beta], protocol: light_client}
`

// LoadInterval is the time between the messages of one background load.
const LoadInterval = 20 * time.Millisecond

// Message is what the ledgers' event logs say about one message.
type Message struct {
	SavedAt, DecidedAt, SettledAt time.Time
	Verdict                       ir.Verdict
	// Attempt is the deciding one.
	Attempt                    event.Attempt
	DecisionCount, SettleCount int
}

// Network is a running network whose sends and events all pass through the audit.
type Network struct {
	*testnet.Network
	T        *testing.T
	Client   *client.Client
	Follower *live.Follower
	// messages is guarded by Follower.Mutex.
	messages  map[ir.MessageID]Message
	sendCount atomic.Uint64
}

// Start starts a network of topology and follows its logs.
func Start(t *testing.T, topology string) *Network {
	t.Helper()
	return Follow(t, testnet.Start(t, testnet.Options{Topology: topology}))
}

// Follow follows the logs of a running network from their start.
func Follow(t *testing.T, running *testnet.Network) *Network {
	t.Helper()
	n := &Network{Network: running, T: t, messages: map[ir.MessageID]Message{}}
	var err error
	n.Client, err = client.Open(string(n.Directory), client.Options{RequestTimeout: time.Minute})
	n.RequireNoError(err)
	t.Cleanup(n.Client.Close)
	n.Follower = live.NewFollower(n.Client, n.Directory, audit.Config{})
	n.Follower.OnBlock = n.recordBlock
	t.Cleanup(n.Follower.Stop)
	for _, ledger := range n.Client.Registry().Records().Ledgers {
		n.Follower.FollowLog(&ledger, 0)
	}
	return n
}

// RunStep runs step, which continues from the state of the previous one, and logs its duration.
func (n *Network) RunStep(step func(*Network), name string) {
	n.T.Helper()
	start := time.Now()
	n.T.Logf("step: %s", name)
	step(n)
	n.T.Logf("step took %s", time.Since(start).Round(time.Millisecond))
}

// RequireFailure runs a command that must exit with exitCode and print expectedText.
func (n *Network) RequireFailure(exitCode int, expectedText string, arguments ...string) {
	n.T.Helper()
	if result := n.Run(arguments...); result.ExitCode != exitCode || !strings.Contains(result.Stdout+result.Stderr, expectedText) {
		n.T.Fatalf("hopgate %q gave %+v, expected exit status %d and %q", arguments, result, exitCode, expectedText)
	}
}

func (n *Network) recordBlock(block *event.Block, seenAt time.Time) {
	for _, recorded := range block.Events {
		message := n.messages[recorded.ID]
		switch recorded.Kind {
		case event.Saved:
			message.SavedAt = seenAt
		case event.Decided:
			message.DecidedAt, message.Verdict, message.Attempt = seenAt, recorded.Verdict, recorded.Attempt
			message.DecisionCount++
		case event.Settled:
			message.SettledAt = seenAt
			message.SettleCount++
		default:
			continue
		}
		n.messages[recorded.ID] = message
	}
}

// GetMessage returns what the logs have said about id so far.
func (n *Network) GetMessage(id ir.MessageID) Message {
	n.Follower.Mutex.Lock()
	defer n.Follower.Mutex.Unlock()
	return n.messages[id]
}

// PrepareSend gives message a unique payload, and returns the callback that passes its result to the audit.
// Sends with the same producerID must be saved in the order of the calls.
func (n *Network) PrepareSend(producerID uint64, message *client.Message) func(ir.MessageID, error) {
	order := n.sendCount.Add(1)
	message.Payload = fmt.Appendf(nil, "audited message %d", order)
	send := &audit.Send{
		Result: audit.SendSaved, Producer: producerID, Order: order, Sender: n.Client.Name(), Channel: message.Channel, Ordered: message.Ordered,
		Timeout: ir.Duration(message.Timeout.Milliseconds()), PayloadSize: uint32(len(message.Payload)), Payload: event.NewFingerprint(sha256.Sum256(message.Payload)),
	}
	return func(id ir.MessageID, err error) {
		if err != nil {
			if !n.T.Failed() { // After a failure, every send of a load ends with an error.
				n.T.Errorf("send to %s: %v", message.Destination, err)
			}
			return
		}
		send.ID, send.ReportedAt = id, ir.Time(time.Now().UnixMilli())
		n.Follower.Mutex.Lock()
		defer n.Follower.Mutex.Unlock()
		n.Follower.Auditor.RecordSend(send)
	}
}

// TrySend saves a message, and marks the test as failed if the source refuses it. Any goroutine may call it.
func (n *Network) TrySend(source string, message client.Message) (ir.MessageID, error) {
	record := n.PrepareSend(n.sendCount.Add(1), &message)
	id, err := n.Client.Send(n.T.Context(), source, message)
	record(id, err)
	return id, err
}

// SendMessage saves a message, and fails the test if the source refuses it.
func (n *Network) SendMessage(source string, message client.Message) ir.MessageID {
	n.T.Helper()
	id, err := n.TrySend(source, message)
	n.RequireNoError(err)
	return id
}

// Load is a stream of messages in the background. Every second one is on an ordered channel.
type Load struct {
	mutex sync.Mutex
	ids   []ir.MessageID
	// Stop returns once every message is saved.
	Stop func()
}

// ListIDs returns the messages that the load has saved so far.
func (l *Load) ListIDs() []ir.MessageID {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.Clone(l.ids)
}

// StartLoad sends from source to destination until the load is stopped or the test ends.
func (n *Network) StartLoad(source, destination string) *Load {
	n.T.Helper()
	producer, err := n.Client.NewProducer(source)
	n.RequireNoError(err)
	load, producerID, stopped, finished := &Load{}, n.sendCount.Add(1), make(chan struct{}), make(chan struct{})
	load.Stop = sync.OnceFunc(func() { close(stopped); <-finished })
	n.T.Cleanup(load.Stop)
	go func() {
		defer close(finished)
		defer producer.Close(n.T.Context()) //nolint:errcheck // Each message's callback reports its error.
		for index, ticks := 0, time.Tick(LoadInterval); ; index++ {
			select {
			case <-stopped:
				return
			case <-ticks:
			}
			message := client.Message{Destination: destination, Channel: fmt.Sprint("load-", producerID), Ordered: index%2 == 0}
			record := n.PrepareSend(producerID, &message)
			if err := producer.Send(n.T.Context(), message, func(id ir.MessageID, err error) {
				record(id, err)
				load.mutex.Lock()
				defer load.mutex.Unlock()
				load.ids = append(load.ids, id)
			}); err != nil {
				record(ir.MessageID{}, err)
			}
		}
	}()
	return load
}

// WaitForNextID returns the first message that load saves from now on.
func (n *Network) WaitForNextID(load *Load) ir.MessageID {
	n.T.Helper()
	count := len(load.ListIDs())
	testnet.WaitUntil(n.T, "the load saves a message", func() bool { return len(load.ListIDs()) > count })
	return load.ListIDs()[count]
}

// RequireVerdict waits until the source has settled each of ids, and checks that each was decided
// and settled once, with the expected verdict.
func (n *Network) RequireVerdict(expected ir.Verdict, ids ...ir.MessageID) {
	n.T.Helper()
	for _, id := range ids {
		if message := n.WaitForSettlement(id); message.Verdict != expected {
			n.T.Fatalf("%s has the verdict %s, expected %s", n.Client.FormatMessageID(id), message.Verdict, expected)
		}
	}
}

// WaitForSettlement waits until id is settled, and checks that it was decided and settled once.
func (n *Network) WaitForSettlement(id ir.MessageID) (message Message) {
	n.T.Helper()
	testnet.WaitUntil(n.T, n.Client.FormatMessageID(id)+" is settled", func() bool {
		message = n.GetMessage(id)
		return message.SettleCount > 0 && message.DecisionCount > 0
	})
	if message.DecisionCount != 1 || message.SettleCount != 1 {
		n.T.Fatalf("%s has %d decisions and %d settlements, expected 1 of each", n.Client.FormatMessageID(id), message.DecisionCount, message.SettleCount)
	}
	return message
}

// FinishLoads stops loads, and checks that all of their messages execute.
func (n *Network) FinishLoads(loads ...*Load) {
	n.T.Helper()
	for _, load := range loads {
		n.WaitForNextID(load)
		load.Stop()
	}
	for _, load := range loads {
		n.RequireVerdict(ir.VerdictExecuted, load.ListIDs()...)
	}
}

// GetTransit returns the first intermediate ledger, or the destination, of a message's deciding attempt.
func (n *Network) GetTransit(id ir.MessageID) string {
	return n.LoadRegistry().GetProfile(n.WaitForSettlement(id).Attempt.Path[0]).To.Name
}

// WaitForBlocker waits until a message is pending because of one of blockers, and checks that its status has a reason.
func (n *Network) WaitForBlocker(id ir.MessageID, blockers ...client.Blocker) {
	n.T.Helper()
	testnet.WaitUntil(n.T, fmt.Sprintf("%s is blocked by one of %v", n.Client.FormatMessageID(id), blockers), func() bool {
		status, err := n.Client.GetStatus(n.T.Context(), id)
		n.RequireNoError(err)
		if status.State != client.StatePending || status.Reason == "" {
			n.T.Fatalf("status is %+v, expected a pending one with a reason", status)
		}
		return slices.Contains(blockers, status.BlockedBy)
	})
}

// HaltLink makes the ledger called to refuse batches from the ledger called from, without the registry showing it.
func (n *Network) HaltLink(from, to string, isOneWay bool) (undo func()) {
	n.T.Helper()
	injector, err := chaos.Open(n.Directory, chaos.Options{Executable: n.Executable})
	n.RequireNoError(err)
	n.T.Cleanup(injector.Close)
	fault, err := injector.HaltLink(n.T.Context(), from, to, isOneWay)
	n.RequireNoError(err)
	return func() { n.RequireNoError(fault.Undo(n.T.Context())) }
}

// SaveProof writes a message's proof to a file and returns its path.
func (n *Network) SaveProof(id ir.MessageID) string {
	n.T.Helper()
	return testnet.WriteFile(n.T, "proof.json", n.MustRun("proof", n.Client.FormatMessageID(id)))
}

// VerifyOffline checks the proof at path with nothing but the first manifest.
func (n *Network) VerifyOffline(path string, expected ir.Verdict) {
	n.T.Helper()
	output := n.MustRun("verify", path, "--manifest", n.Directory.GetManifestPath(), "--dir", n.T.TempDir(), "--json")
	var report struct{ Verdict string }
	if err := json.Unmarshal([]byte(output), &report); err != nil || report.Verdict != expected.String() {
		n.T.Fatalf("verify printed %s, expected the verdict %s", output, expected)
	}
}

// RequireCleanAudit waits until every message is settled, and fails unless the audit is complete and has no violation.
func (n *Network) RequireCleanAudit() *audit.Report {
	n.T.Helper()
	n.Follower.Mutex.Lock()
	ids := slices.Collect(maps.Keys(n.messages))
	n.Follower.Mutex.Unlock()
	for _, id := range ids {
		n.WaitForSettlement(id)
	}
	report := n.Follower.Finish(n.T.Context(), audit.ExpectSettled)
	if report.GetVerdict() != audit.VerdictClean || report.Saved == 0 || report.Settled != report.Saved {
		n.T.Fatal(report.FormatText())
	}
	n.T.Log(strings.TrimSpace(report.FormatText()))
	return report
}
