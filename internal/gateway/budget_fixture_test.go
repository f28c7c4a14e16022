package gateway_test

import (
	"bytes"
	"fmt"
	"runtime"
	"slices"
	"testing"

	"github.com/fallowmere/hopgate/app"
	"github.com/fallowmere/hopgate/apps/inbox"
	"github.com/fallowmere/hopgate/internal/gateway"
	"github.com/fallowmere/hopgate/internal/gateway/gatewaytest"
	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/internal/storage"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/protocol/standard"
	"github.com/fallowmere/hopgate/signature"
)

const (
	// heavyClient goes to its limits. The administrator is the client that must not notice.
	heavyClient      = "user"
	largePayloadSize = 256 << 10
)

// amplifier is an application that does much work for a small input. The input is "HANDLER ACTION COUNT SIZE",
// and the handler that it names repeats the action COUNT times with SIZE bytes.
type amplifier struct{}

// amplifierBytes is only read. It keeps the handlers from allocating, which a gateway cannot count.
var amplifierBytes = make([]byte, 4<<20)

func (amplifier) Name() string                           { return "amplifier" }
func (amplifier) AllowClientSends()                      {}
func (amplifier) Query(app.View, []byte) ([]byte, error) { return nil, nil }

func (amplifier) OnCall(ctx app.Context, call app.Call) ([]byte, error) {
	return runAmplifier(ctx, "call", call.Input)
}

func (amplifier) OnMessage(ctx app.Context, message app.Message) ([]byte, error) {
	return runAmplifier(ctx, "message", message.Payload)
}

func (amplifier) OnOutcome(ctx app.Context, message app.Message, _ app.Outcome) error {
	_, err := runAmplifier(ctx, "outcome", message.Payload)
	return err
}

func runAmplifier(ctx app.Context, handler string, input []byte) (output []byte, err error) {
	arguments, isNamed := bytes.CutPrefix(input, []byte(handler))
	if !isNamed {
		return nil, nil
	}
	var action string
	var count, size int
	_, err = fmt.Sscan(string(arguments), &action, &count, &size)
	value := amplifierBytes[:size]
	for index := 0; index < count && err == nil; index++ {
		switch action {
		case "set":
			ctx.Set(fmt.Sprint(index), value)
		case "append":
			ctx.Release(ctx.Append(value))
		case "scan":
			ctx.Scan("", "", func(string, []byte) bool { return true })
		case "send":
			_, err = ctx.Send(app.Send{Destination: "hub", Payload: value})
		case "return":
			output = value
		case "defer":
			if ctx.Get("ready") == nil {
				ctx.Set(fmt.Sprint(index), value)
				err = app.Deferf("the key ready is not set")
			}
		case "resume":
			ctx.Set("ready", value)
		default:
			err = fmt.Errorf("unknown action %q", action)
		}
	}
	return output, err
}

func newAmplifierCall(action string, count, size int) *ir.Call {
	return &ir.Call{Application: "amplifier", Input: fmt.Appendln(nil, "call", action, count, size)}
}

func newAmplifierSend(handler, action string, count, size int) *ir.Send {
	payload := fmt.Appendln(nil, handler, action, count, size)
	return &ir.Send{Destination: hub, Application: "amplifier", Payload: payload}
}

// newSizedSend returns a send whose handlers do nothing.
func newSizedSend(destination ir.LedgerID, size int) *ir.Send {
	return &ir.Send{Destination: destination, Application: "amplifier", Payload: make([]byte, size)}
}

// newDistinctSend returns a send whose policy differs from that of every other index.
func newDistinctSend(destination ir.LedgerID, index int) *ir.Send {
	send := newSizedSend(destination, 0)
	send.Policy.ExcludedLedgers = []ir.LedgerID{ir.LedgerID(1000 + index)}
	return send
}

func buildOperations[T ir.Operation](count int, build func(index int) T) (operations []ir.Operation) {
	for index := range count {
		operations = append(operations, build(index))
	}
	return operations
}

var budgetApplications = []app.Application{inbox.Application{}, script{}, amplifier{}}

func newBudgetFixture(t *testing.T, seed uint8) *fixture {
	n := gatewaytest.New(t, seed, description, budgetApplications...)
	return &fixture{n, t, n.GetLedger("alpha"), n.GetLedger("hub"), n.GetLedger("beta")}
}

// submitHeavy runs a transaction of heavyClient on alpha. Like the SDK, it repeats one that is refused as overloaded.
func (f *fixture) submitHeavy(transaction ir.ClientTransaction) (response ir.Response) {
	f.t.Helper()
	transaction.Sender = heavyClient
	signed := f.alpha.Sign(transaction)
	f.RunUntil(ir.Minute, "a transaction is admitted", func() bool {
		response.Err = f.alpha.Submit(signed, func(final ir.Response) { response = final })
		f.alpha.WaitForResponses()
		return response.Err == nil || response.Err.Code != ir.CodeOverloaded
	})
	return response
}

// executeHeavy runs operations of heavyClient, and returns the saved messages and the last refusal.
func (f *fixture) executeHeavy(operations ...ir.Operation) (ids []ir.MessageID, refusal *ir.Error) {
	f.t.Helper()
	transaction := ir.ClientTransaction{Producer: f.alpha.NewProducer(), Sequence: 1, Operations: operations}
	response := f.submitHeavy(transaction)
	refusal = response.Err
	for _, result := range response.Results {
		if ids = append(ids, result.Sent...); result.Err != nil {
			refusal = result.Err
		}
	}
	return ids, refusal
}

// sendHeavy saves count copies of send for heavyClient.
func (f *fixture) sendHeavy(count int, send *ir.Send) (ids []ir.MessageID) {
	f.t.Helper()
	batchLength := min(ir.MaxBatchSize/(len(send.Payload)+32), ir.MaxOperations)
	for operations := range slices.Chunk(repeatSend(count, send), batchLength) {
		saved, refusal := f.executeHeavy(operations...)
		expectCode(f.t, refusal, "")
		ids = append(ids, saved...)
	}
	return ids
}

// countingStore counts the bytes that are written to a store.
type countingStore struct {
	statemachine.Store
	writtenBytes int
}

func (s *countingStore) Set(key, value []byte) {
	s.writtenBytes += len(key) + len(value)
	s.Store.Set(key, value)
}

func (s *countingStore) Queue(name string) statemachine.Queue {
	return countingQueue{s.Store.Queue(name), s}
}

type countingQueue struct {
	statemachine.Queue
	store *countingStore
}

func (q countingQueue) Append(record []byte) uint64 {
	q.store.writtenBytes += len(record)
	return q.Queue.Append(record)
}

// limitBlocks applies every block of a new ledger on one more replica, whose store it returns, and fails the
// test if one writes or allocates more. It measures the whole process, so the test must not be parallel.
func (f *fixture) limitBlocks(ledger *gatewaytest.Ledger, maxWrittenMiB, maxAllocatedMiB int) statemachine.Store {
	store := &countingStore{Store: storage.NewMemoryStore()}
	replica, err := gateway.Open(gateway.Config{
		Ledger: ledger.ID, Genesis: f.Registry, Protocols: standard.NewSet(), Applications: budgetApplications,
		Signatures: signature.NewVerifier(signature.DefaultCacheSize),
	}, store)
	expectEqual(f.t, "the error of Open", err, nil)
	var writtenMiB, allocatedMiB int
	f.t.Cleanup(func() {
		f.t.Logf("ledger %d wrote at most %d MiB and allocated %d MiB in a block", ledger.ID, writtenMiB, allocatedMiB)
	})
	ledger.OnBlock = func(block statemachine.Block, expected statemachine.Result) {
		var before, after runtime.MemStats
		store.writtenBytes = 0
		runtime.ReadMemStats(&before)
		result := replica.Apply(block, replica.Prepare(block)[0])
		runtime.ReadMemStats(&after)
		expectEqual(f.t, "the digest", result.Digest, expected.Digest)
		writtenMiB = max(writtenMiB, store.writtenBytes>>20)
		allocatedMiB = max(allocatedMiB, int(after.TotalAlloc-before.TotalAlloc)>>20)
		if writtenMiB > maxWrittenMiB || allocatedMiB > maxAllocatedMiB {
			f.t.Fatalf("a block of ledger %d wrote %d MiB and allocated %d MiB, expected at most %d and %d",
				ledger.ID, writtenMiB, allocatedMiB, maxWrittenMiB, maxAllocatedMiB)
		}
	}
	return store
}
