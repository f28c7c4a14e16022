package e2e_test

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

// auditedTopology has two paths between alpha and beta: through hub, and a slower one through bypass.
const auditedTopology = `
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

// auditedLoadInterval is the time between the messages of one background load.
const auditedLoadInterval = 20 * time.Millisecond

// auditedMessage is what the ledgers' event logs say about one message.
type auditedMessage struct {
	savedAt, decidedAt, settledAt time.Time
	verdict                       ir.Verdict
	// attempt is the deciding one.
	attempt                    event.Attempt
	decisionCount, settleCount int
}

// auditedNetwork is a running network whose sends and events all pass through the audit.
type auditedNetwork struct {
	*testnet.Network
	t        *testing.T
	client   *client.Client
	follower *live.Follower
	// messages is guarded by follower.Mutex.
	messages  map[ir.MessageID]auditedMessage
	sendCount atomic.Uint64
}

func startAuditedNetwork(t *testing.T, topology string) *auditedNetwork {
	t.Helper()
	return newAuditedNetwork(t, testnet.Start(t, testnet.Options{Topology: topology}))
}

func newAuditedNetwork(t *testing.T, running *testnet.Network) *auditedNetwork {
	t.Helper()
	n := &auditedNetwork{Network: running, t: t, messages: map[ir.MessageID]auditedMessage{}}
	var err error
	n.client, err = client.Open(string(n.Directory), client.Options{RequestTimeout: time.Minute})
	n.RequireNoError(err)
	t.Cleanup(n.client.Close)
	n.follower = live.NewFollower(n.client, n.Directory, audit.Config{})
	n.follower.OnBlock = n.recordBlock
	t.Cleanup(n.follower.Stop)
	for _, ledger := range n.client.Registry().Records().Ledgers {
		n.follower.FollowLog(&ledger, 0)
	}
	return n
}

// runStep runs step, which continues from the state of the previous one, and logs its duration.
func (n *auditedNetwork) runStep(step func(*auditedNetwork), name string) {
	n.t.Helper()
	start := time.Now()
	n.t.Logf("step: %s", name)
	step(n)
	n.t.Logf("step took %s", time.Since(start).Round(time.Millisecond))
}

// requireFailure runs a command that must exit with exitCode and print expectedText.
func (n *auditedNetwork) requireFailure(exitCode int, expectedText string, arguments ...string) {
	n.t.Helper()
	if result := n.Run(arguments...); result.ExitCode != exitCode || !strings.Contains(result.Stdout+result.Stderr, expectedText) {
		n.t.Fatalf("hopgate %q gave %+v, expected exit status %d and %q", arguments, result, exitCode, expectedText)
	}
}

func (n *auditedNetwork) recordBlock(block *event.Block, seenAt time.Time) {
	for _, recorded := range block.Events {
		message := n.messages[recorded.ID]
		switch recorded.Kind {
		case event.Saved:
			message.savedAt = seenAt
		case event.Decided:
			message.decidedAt, message.verdict, message.attempt = seenAt, recorded.Verdict, recorded.Attempt
			message.decisionCount++
		case event.Settled:
			message.settledAt = seenAt
			message.settleCount++
		default:
			continue
		}
		n.messages[recorded.ID] = message
	}
}

func (n *auditedNetwork) getMessage(id ir.MessageID) auditedMessage {
	n.follower.Mutex.Lock()
	defer n.follower.Mutex.Unlock()
	return n.messages[id]
}

// prepareSend gives message a unique payload, and returns the callback that passes its result to the audit.
// Sends with the same producerID must be saved in the order of the calls.
func (n *auditedNetwork) prepareSend(producerID uint64, message *client.Message) func(ir.MessageID, error) {
	order := n.sendCount.Add(1)
	message.Payload = fmt.Appendf(nil, "audited message %d", order)
	send := &audit.Send{
		Result: audit.SendSaved, Producer: producerID, Order: order, Sender: n.client.Name(), Channel: message.Channel, Ordered: message.Ordered,
		Timeout: ir.Duration(message.Timeout.Milliseconds()), PayloadSize: uint32(len(message.Payload)), Payload: event.NewFingerprint(sha256.Sum256(message.Payload)),
	}
	return func(id ir.MessageID, err error) {
		if err != nil {
			if !n.t.Failed() { // After a failure, every send of a load ends with an error.
				n.t.Errorf("send to %s: %v", message.Destination, err)
			}
			return
		}
		send.ID, send.ReportedAt = id, ir.Time(time.Now().UnixMilli())
		n.follower.Mutex.Lock()
		defer n.follower.Mutex.Unlock()
		n.follower.Auditor.RecordSend(send)
	}
}

// trySend saves a message, and marks the test as failed if the source refuses it. Any goroutine may call it.
func (n *auditedNetwork) trySend(source string, message client.Message) (ir.MessageID, error) {
	record := n.prepareSend(n.sendCount.Add(1), &message)
	id, err := n.client.Send(n.t.Context(), source, message)
	record(id, err)
	return id, err
}

func (n *auditedNetwork) sendMessage(source string, message client.Message) ir.MessageID {
	n.t.Helper()
	id, err := n.trySend(source, message)
	n.RequireNoError(err)
	return id
}

// auditedLoad is a stream of messages in the background. Every second one is on an ordered channel.
type auditedLoad struct {
	mutex sync.Mutex
	ids   []ir.MessageID
	// stop returns once every message is saved.
	stop func()
}

func (l *auditedLoad) listIDs() []ir.MessageID {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.Clone(l.ids)
}

func (n *auditedNetwork) startLoad(source, destination string) *auditedLoad {
	n.t.Helper()
	producer, err := n.client.NewProducer(source)
	n.RequireNoError(err)
	load, producerID, stopped, finished := &auditedLoad{}, n.sendCount.Add(1), make(chan struct{}), make(chan struct{})
	load.stop = sync.OnceFunc(func() { close(stopped); <-finished })
	n.t.Cleanup(load.stop)
	go func() {
		defer close(finished)
		defer producer.Close(n.t.Context()) //nolint:errcheck // Each message's callback reports its error.
		for index, ticks := 0, time.Tick(auditedLoadInterval); ; index++ {
			select {
			case <-stopped:
				return
			case <-ticks:
			}
			message := client.Message{Destination: destination, Channel: fmt.Sprint("load-", producerID), Ordered: index%2 == 0}
			record := n.prepareSend(producerID, &message)
			if err := producer.Send(n.t.Context(), message, func(id ir.MessageID, err error) {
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

// waitForNextID returns the first message that load saves from now on.
func (n *auditedNetwork) waitForNextID(load *auditedLoad) ir.MessageID {
	n.t.Helper()
	count := len(load.listIDs())
	testnet.WaitUntil(n.t, "the load saves a message", func() bool { return len(load.listIDs()) > count })
	return load.listIDs()[count]
}

// requireVerdict waits until the source has settled each of ids, and checks that each was decided
// and settled once, with the expected verdict.
func (n *auditedNetwork) requireVerdict(expected ir.Verdict, ids ...ir.MessageID) {
	n.t.Helper()
	for _, id := range ids {
		if message := n.waitForSettlement(id); message.verdict != expected {
			n.t.Fatalf("%s has the verdict %s, expected %s", n.client.FormatMessageID(id), message.verdict, expected)
		}
	}
}

func (n *auditedNetwork) waitForSettlement(id ir.MessageID) (message auditedMessage) {
	n.t.Helper()
	testnet.WaitUntil(n.t, n.client.FormatMessageID(id)+" is settled", func() bool {
		message = n.getMessage(id)
		return message.settleCount > 0 && message.decisionCount > 0
	})
	if message.decisionCount != 1 || message.settleCount != 1 {
		n.t.Fatalf("%s has %d decisions and %d settlements, expected 1 of each", n.client.FormatMessageID(id), message.decisionCount, message.settleCount)
	}
	return message
}

// finishLoads stops loads, and checks that all of their messages execute.
func (n *auditedNetwork) finishLoads(loads ...*auditedLoad) {
	n.t.Helper()
	for _, load := range loads {
		n.waitForNextID(load)
		load.stop()
	}
	for _, load := range loads {
		n.requireVerdict(ir.VerdictExecuted, load.listIDs()...)
	}
}

// getTransit returns the first intermediate ledger, or the destination, of a message's deciding attempt.
func (n *auditedNetwork) getTransit(id ir.MessageID) string {
	return n.LoadRegistry().GetProfile(n.waitForSettlement(id).attempt.Path[0]).To.Name
}

// waitForBlocker waits until a message is pending because of one of blockers, and checks that its status has a reason.
func (n *auditedNetwork) waitForBlocker(id ir.MessageID, blockers ...client.Blocker) {
	n.t.Helper()
	testnet.WaitUntil(n.t, fmt.Sprintf("%s is blocked by one of %v", n.client.FormatMessageID(id), blockers), func() bool {
		status, err := n.client.GetStatus(n.t.Context(), id)
		n.RequireNoError(err)
		if status.State != client.StatePending || status.Reason == "" {
			n.t.Fatalf("status is %+v, expected a pending one with a reason", status)
		}
		return slices.Contains(blockers, status.BlockedBy)
	})
}

// haltLink makes the ledger called to refuse batches from the ledger called from, without the registry showing it.
func (n *auditedNetwork) haltLink(from, to string, isOneWay bool) (undo func()) {
	n.t.Helper()
	injector, err := chaos.Open(n.Directory, chaos.Options{Executable: n.Executable})
	n.RequireNoError(err)
	n.t.Cleanup(injector.Close)
	fault, err := injector.HaltLink(n.t.Context(), from, to, isOneWay)
	n.RequireNoError(err)
	return func() { n.RequireNoError(fault.Undo(n.t.Context())) }
}

// saveProof writes a message's proof to a file and returns its path.
func (n *auditedNetwork) saveProof(id ir.MessageID) string {
	n.t.Helper()
	return testnet.WriteFile(n.t, "proof.json", n.MustRun("proof", n.client.FormatMessageID(id)))
}

// verifyOffline checks the proof at path with nothing but the first manifest.
func (n *auditedNetwork) verifyOffline(path string, expected ir.Verdict) {
	n.t.Helper()
	output := n.MustRun("verify", path, "--manifest", n.Directory.GetManifestPath(), "--dir", n.t.TempDir(), "--json")
	var report struct{ Verdict string }
	if err := json.Unmarshal([]byte(output), &report); err != nil || report.Verdict != expected.String() {
		n.t.Fatalf("verify printed %s, expected the verdict %s", output, expected)
	}
}

// requireCleanAudit waits until every message is settled, and fails unless the audit is complete and has no violation.
func (n *auditedNetwork) requireCleanAudit() *audit.Report {
	n.t.Helper()
	n.follower.Mutex.Lock()
	ids := slices.Collect(maps.Keys(n.messages))
	n.follower.Mutex.Unlock()
	for _, id := range ids {
		n.waitForSettlement(id)
	}
	report := n.follower.Finish(n.t.Context(), audit.ExpectSettled)
	if report.GetVerdict() != audit.VerdictClean || report.Saved == 0 || report.Settled != report.Saved {
		n.t.Fatal(report.FormatText())
	}
	n.t.Log(strings.TrimSpace(report.FormatText()))
	return report
}
