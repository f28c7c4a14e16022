package apptest_test

import (
	"errors"
	"fmt"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/app"
	"github.com/fallowmere/hopgate/apps/inbox"
	"github.com/fallowmere/hopgate/apptest"
	"github.com/fallowmere/hopgate/internal/longtest"
	"github.com/fallowmere/hopgate/ir"
)

// probe runs the function onCall, echoes payloads, and answers a query with the value of that key.
type probe struct {
	onCall     func(app.Context, app.Call) ([]byte, error)
	outcomeErr error
}

func (probe) Name() string { return "probe" }

func (p probe) OnCall(ctx app.Context, call app.Call) ([]byte, error) { return p.onCall(ctx, call) }

func (probe) OnMessage(_ app.Context, message app.Message) ([]byte, error) {
	return message.Payload, nil
}

func (p probe) OnOutcome(ctx app.Context, _ app.Message, outcome app.Outcome) error {
	app.Store(ctx, "verdict", outcome.Verdict.String())
	return p.outcomeErr
}

func (probe) Query(view app.View, key []byte) ([]byte, error) { return view.Get(string(key)), nil }

func sendToInput(ctx app.Context, call app.Call) ([]byte, error) {
	_, err := ctx.Send(app.Send{Destination: string(call.Input), Payload: []byte(call.Sender)})
	return nil, err
}

func expectStatus(t *testing.T, status apptest.Status, verdict ir.Verdict, path ...string) {
	t.Helper()
	if status.Verdict != verdict || !status.IsSettled || !slices.Equal(status.Path, path) {
		t.Fatalf("the status is %+v, expected %s over %v, settled", status, verdict, path)
	}
}

func TestMessageCrossesFourHops(t *testing.T) {
	network := apptest.New(t, apptest.Options{Clients: []string{"alice"}}, probe{onCall: sendToInput})
	alpha := network.GetLedger("alpha")
	id := alpha.WithClient("alice").MustCall("probe", "rollup").Sent[0]
	if status := network.GetStatus(id); id.String() != "alpha/rollup/probe/1" || status.Verdict != 0 || status.IsSettled {
		t.Fatalf("%s has status %+v, expected it to be pending", id, status)
	}
	network.Settle()
	expectStatus(t, network.GetStatus(id), ir.VerdictExecuted, "alpha", "hub", "beta", "gamma", "rollup")
	if result, verdict := string(network.GetStatus(id).Result), apptest.QueryJSON[string](alpha, "probe", "verdict"); result != "alice" || verdict != "executed" {
		t.Fatalf("the result is %q, and OnOutcome saw %q", result, verdict)
	}
}

func TestFaults(t *testing.T) {
	network := apptest.New(t, apptest.Options{Clients: []string{"alice"}}, probe{onCall: sendToInput})
	alpha, hub := network.GetLedger("alpha"), network.GetLedger("hub")

	hub.Stop()
	if _, err := hub.Call("probe", "beta"); ir.GetCode(err) != ir.CodeUnavailable {
		t.Fatalf("a call on a stopped ledger returned %v", err)
	}
	rerouted := alpha.MustCall("probe", "beta").Sent[0]
	network.Settle()
	expectStatus(t, network.GetStatus(rerouted), ir.VerdictExecuted, "alpha", "bypass", "beta")
	hub.Start()

	network.CutLink("beta", "gamma")
	expired, start := alpha.MustCall("probe", "gamma").Sent[0], network.Now()
	network.Settle()
	expectStatus(t, network.GetStatus(expired), ir.VerdictExpired, "alpha", "gamma")
	if elapsed := network.Now().Sub(start); elapsed < 23*time.Hour {
		t.Fatalf("the message expired after %s, before its deadline", elapsed)
	}

	if err := alpha.WithClient("alice").Cancel(alpha.MustCall("probe", "gamma").Sent[0]); ir.GetCode(err) != ir.CodeUnauthorized {
		t.Fatalf("another client's cancel returned %v", err)
	}
	network.RestoreLink("beta", "gamma")
	network.Settle()

	network.CutLink("hub", "beta")
	cancelled := hub.MustCall("probe", "beta").Sent[0]
	if err := hub.Cancel(cancelled); err != nil {
		t.Fatal(err)
	}
	network.Settle()
	expectStatus(t, network.GetStatus(cancelled), ir.VerdictCancelled, "hub", "alpha", "bypass", "beta")
}

func TestAdvanceIsExact(t *testing.T) {
	network := apptest.New(t, apptest.Options{}, inbox.Application{})
	id, err := network.GetLedger("alpha").Send(inbox.Name, app.Send{Destination: "hub", Payload: []byte("hello")})
	if err != nil {
		t.Fatal(err)
	}
	expected := network.Now().Add(365 * 24 * time.Hour)
	if network.Advance(365 * 24 * time.Hour); !network.Now().Equal(expected) {
		t.Fatalf("the time is %s, expected %s", network.Now(), expected)
	}
	expectStatus(t, network.GetStatus(id), ir.VerdictExecuted, "alpha", "hub")
}

func TestSeedDeterminesRun(t *testing.T) {
	runFaults := func(seed uint64) (log []string) {
		network := apptest.New(t, apptest.Options{Seed: seed}, probe{onCall: sendToInput})
		for range 5 {
			network.GetLedger("alpha").MustCall("probe", "rollup")
			log = append(log, network.InjectRandomFault(), network.InjectRandomFault())
			network.Advance(10 * time.Second)
			network.RestoreAll()
		}
		network.Settle()
		return append(log, network.Now().String())
	}
	if first, repeat, other := runFaults(1), runFaults(1), runFaults(2); !slices.Equal(first, repeat) || slices.Equal(first, other) {
		t.Fatalf("seed 1 gave %q and %q, and seed 2 %q", first, repeat, other)
	}
}

// recordingTest collects what a test would print.
type recordingTest struct {
	testing.TB
	output strings.Builder
}

func (r *recordingTest) Logf(format string, arguments ...any) {
	fmt.Fprintf(&r.output, format+"\n", arguments...)
}
func (r *recordingTest) Errorf(format string, arguments ...any) {
	r.Logf("FAIL "+format, arguments...)
}

func (r *recordingTest) Fatalf(format string, arguments ...any) {
	r.Errorf(format, arguments...)
	runtime.Goexit()
}

func TestDiagnostics(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	runCount := 0
	countRun := func() string { runCount++; return strconv.Itoa(runCount) }
	for name, test := range map[string]struct {
		application probe
		expected    string
	}{
		"write": {probe{onCall: func(ctx app.Context, _ app.Call) ([]byte, error) {
			ctx.Set("key", []byte(countRun()))
			return nil, nil
		}}, `FAIL apptest: OnCall of probe on alpha for input "hub" is nondeterministic:` + "\n" + `  replica 1: sets "key" to "1"` + "\n" + `  replica 2: sets "key" to "2"`},
		"send": {probe{onCall: func(ctx app.Context, _ app.Call) ([]byte, error) {
			_, err := ctx.Send(app.Send{Destination: "hub", Payload: []byte(countRun())})
			return nil, err
		}}, `replica 2: sends "2" to hub`},
		"output": {probe{onCall: func(app.Context, app.Call) ([]byte, error) { return []byte(countRun()), nil }}, `replica 2: returns "2"`},
		"error":  {probe{onCall: func(app.Context, app.Call) ([]byte, error) { return nil, errors.New(countRun()) }}, `replica 2: fails with "2"`},
		"panic":  {probe{onCall: func(app.Context, app.Call) ([]byte, error) { panic("index 7") }}, "panicked and was rolled back: index 7\ngoroutine"},
		"outcome": {probe{onCall: sendToInput, outcomeErr: errors.New("no record")},
			"FAIL apptest: OnOutcome of probe on alpha for message alpha/hub/probe/1 failed, and a ledger never repeats it: no record"},
		"unsettled": {probe{onCall: func(ctx app.Context, _ app.Call) ([]byte, error) {
			return sendToInput(ctx, app.Call{Input: []byte("rollup")})
		}}, `FAIL apptest: messages are unsettled after 49h0m0s of fake time, such as ["alpha/rollup/probe/1"]`},
	} {
		t.Run(name, func(t *testing.T) {
			runCount = 0
			recorder, done := &recordingTest{TB: t}, make(chan struct{})
			go func() {
				defer close(done)
				network := apptest.New(recorder, apptest.Options{}, test.application)
				network.GetLedger("rollup").Stop()
				network.GetLedger("alpha").MustCall("probe", "hub")
				network.Settle()
			}()
			if <-done; !strings.Contains(recorder.output.String(), test.expected) {
				t.Fatalf("the output lacks %q:\n%s", test.expected, &recorder.output)
			}
		})
	}
}
