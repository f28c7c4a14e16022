package gateway_test

import (
	"errors"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/fallowmere/hopgate/app"
	"github.com/fallowmere/hopgate/apps/inbox"
	"github.com/fallowmere/hopgate/internal/gateway/gatewaytest"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// The ledgers of description. bypass is a slower way around hub.
const (
	alpha ir.LedgerID = 1 + iota
	hub
	beta
	gamma
	rollup
	bypass
)

const description = `
ledgers:
  - {name: alpha, replicas: 4, finality_delay_ms: 300}
  - {name: hub, replicas: 4, finality_delay_ms: 200}
  - {name: beta, replicas: 4, finality_delay_ms: 300}
  - {name: gamma, replicas: 4, finality_delay_ms: 300}
  - {name: rollup, replicas: 4, finality_delay_ms: 400}
  - {name: bypass, replicas: 4, finality_delay_ms: 700}
links:
  - {between: [alpha, hub], protocol: committee}
  - {between: [hub, beta], protocol: light_client}
  - {between: [beta, gamma], protocol: committee}
  - {between: [gamma, rollup], protocol: optimistic, challenge_window_ms: 5000}
  - {between: [alpha, bypass], protocol: light_client}
  - {between: [bypass, beta], protocol: light_client}
signers:
  attestor: {size: 3, threshold: 2}
clients:
  - {name: user}
`

// script is an application whose behavior is its input. It records every handler call in its state.
type script struct{}

func (script) Name() string      { return "script" }
func (script) AllowClientSends() {}

// runScript runs commands that are separated by spaces.
func runScript(ctx app.Context, commands []byte) (output []byte, err error) {
	for command := range strings.FieldsSeq(string(commands)) {
		switch verb, argument, _ := strings.Cut(command, ":"); verb {
		case "set":
			ctx.Set(argument, []byte("1"))
		case "delete":
			ctx.Delete(argument)
		case "send":
			destination, payload, _ := strings.Cut(argument, ":")
			_, err = ctx.Send(app.Send{Destination: destination, Channel: "c", Ordered: true, Payload: []byte(payload)})
		case "list":
			output = listKeys(ctx, argument)
		case "return":
			output = []byte(argument)
		case "overflow":
			output = make([]byte, ir.MaxResultSize+1)
		case "await":
			if ctx.Get(argument) == nil {
				err = app.Deferf("key %s is not set", argument)
			}
		case "fail":
			err = errors.New("scripted failure")
		case "panic":
			panic("scripted panic")
		}
		if err != nil {
			return nil, err
		}
	}
	return output, nil
}

func listKeys(view app.View, prefix string) (output []byte) {
	view.Scan(prefix, "", func(key string, value []byte) bool {
		output = append(output, key+"="+string(value)+";"...)
		return true
	})
	return output
}

func (script) OnCall(ctx app.Context, call app.Call) ([]byte, error) {
	return runScript(ctx, call.Input)
}

func (script) OnMessage(ctx app.Context, message app.Message) ([]byte, error) {
	return runScript(ctx, message.Payload)
}

func (script) OnOutcome(ctx app.Context, message app.Message, outcome app.Outcome) error {
	key := "outcome/" + message.ID.Destination + "/" + strconv.FormatUint(message.ID.Sequence, 10)
	ctx.Set(key, slices.Concat(ctx.Get(key), []byte(outcome.Verdict.String()+":"), outcome.Result))
	if commands, ok := strings.CutPrefix(string(message.Payload), "callback/"); ok {
		_, err := runScript(ctx, []byte(commands))
		return err
	}
	if string(message.Payload) == "callback_panic" {
		panic("scripted panic")
	}
	return nil
}

func (script) Query(view app.View, request []byte) ([]byte, error) {
	return listKeys(view, string(request)), nil
}

type fixture struct {
	*gatewaytest.Network
	t                *testing.T
	alpha, hub, beta *gatewaytest.Ledger
}

func newFixture(t *testing.T) *fixture {
	t.Parallel()
	return newSeededFixture(t, 1)
}

func newSeededFixture(t *testing.T, seed uint8) *fixture {
	n := gatewaytest.New(t, seed, description, inbox.Application{}, script{})
	return &fixture{n, t, n.GetLedger("alpha"), n.GetLedger("hub"), n.GetLedger("beta")}
}

func newSend(destination ir.LedgerID) *ir.Send {
	return &ir.Send{Destination: destination, Application: "script", Payload: []byte("payload")}
}

func newOrderedSend(channel string) *ir.Send {
	send := newSend(beta)
	send.Channel, send.Ordered = channel, true
	return send
}

// newPinnedSend returns a send to beta that cannot avoid hub.
func newPinnedSend(timeout ir.Duration) *ir.Send {
	send := newSend(beta)
	send.Via, send.Timeout = []ir.LedgerID{alpha, hub, beta}, timeout
	return send
}

func repeatSend(count int, send *ir.Send) []ir.Operation {
	return slices.Repeat([]ir.Operation{send}, count)
}

func expectEqual[T comparable](t *testing.T, subject string, actual, expected T) {
	t.Helper()
	if actual != expected {
		t.Fatalf("%s is %v, expected %v", subject, actual, expected)
	}
}

func expectCode(t *testing.T, err *ir.Error, expected ir.Code) {
	t.Helper()
	if err == nil && expected != "" || err != nil && err.Code != expected {
		t.Fatalf("the refusal is %v, expected code %q", err, expected)
	}
}

func (f *fixture) getVerdict(id ir.MessageID) ir.Verdict {
	return f.Ledgers[id.Destination-1].GetDestinationStatus(id).Outcome.Verdict
}

// expectVerdict requires both ends to have verdict for each of ids.
func (f *fixture) expectVerdict(verdict ir.Verdict, ids ...ir.MessageID) {
	f.t.Helper()
	for _, id := range ids {
		status, err := f.Ledgers[id.Source-1].GetSourceStatus(id)
		expectCode(f.t, err, "")
		statement := ir.Status{ID: id, Verdict: verdict, Digest: status.Digest}
		_, isEndorsed := f.Ledgers[id.Destination-1].Endorse(statement.Encode())
		if status.Verdict != verdict || !isEndorsed {
			f.t.Fatalf("%v is %s at the source and %s at the destination, expected %s", id, status.Verdict, f.getVerdict(id), verdict)
		}
	}
}

func (f *fixture) expectKeys(ledger ir.LedgerID, prefix, expected string) {
	f.t.Helper()
	response, err := f.Ledgers[ledger-1].QueryApplication("script", []byte(prefix))
	expectCode(f.t, err, "")
	expectEqual(f.t, "the state under "+prefix, string(response), expected)
}

func (f *fixture) countRefusals(ledger ir.LedgerID, code ir.Code) uint64 {
	return f.Ledgers[ledger-1].GetOverview(f.Now).Refusals[code]
}

func (f *fixture) reviseLedger(id ir.LedgerID, change func(*registry.Ledger)) {
	record := *f.Registry.GetLedger(id)
	change(&record)
	f.Revise(registry.Records{Ledgers: []registry.Ledger{record}})
}

func (f *fixture) reviseLink(from, to string, change func(*registry.Link)) {
	record := *f.Registry.GetProfile(f.GetLink(from, to).ID).Link
	change(&record)
	f.Revise(registry.Records{Links: []registry.Link{record}})
}

// runLoad posts count copies of send on alpha every 100 ms for duration.
func (f *fixture) runLoad(duration ir.Duration, count int, send *ir.Send) {
	for end := f.Now.Add(duration); f.Now < end; f.Run(100) {
		f.alpha.Post(repeatSend(count, send)...)
	}
}

func readHeader(packet *ir.Packet) ir.Header {
	header, _ := ir.DecodeHeader(packet.Header) // a gateway encoded it
	return header
}

// dropFirstAttempts makes hub drop the first attempt of each of sequences on the way to beta.
func (f *fixture) dropFirstAttempts(sequences ...uint64) {
	f.GetLink("hub", "beta").Filter = func(packet *ir.Packet) bool {
		return packet.Attempt.Number > 1 || !slices.Contains(sequences, readHeader(packet).ID.Sequence)
	}
}
