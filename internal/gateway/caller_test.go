package gateway_test

import (
	"testing"

	"github.com/fallowmere/hopgate/app"
	"github.com/fallowmere/hopgate/internal/gateway/gatewaytest"
	"github.com/fallowmere/hopgate/internal/topology"
	"github.com/fallowmere/hopgate/ir"
)

// forwarder sends a message to beta for each call, on the ordered channel that the input names, if any.
type forwarder struct {
	script
	allowsCallerCancel bool
}

func (f forwarder) AllowsCallerCancel() bool { return f.allowsCallerCancel }

func (forwarder) OnCall(ctx app.Context, call app.Call) ([]byte, error) {
	_, err := ctx.Send(app.Send{Destination: "beta", Channel: string(call.Input), Ordered: len(call.Input) > 0})
	return nil, err
}

func TestCallerCancelsOnlyWhatTheApplicationAllows(t *testing.T) {
	parsed, err := topology.Parse([]byte(description))
	if err != nil {
		t.Fatal(err)
	}
	for name, test := range map[string]struct {
		allowsCallerCancel bool
		caller, channel    string
		rulesVersion       uint32
		expected           ir.Code
	}{
		"allowed":            {allowsCallerCancel: true, caller: "user"},
		"not allowed":        {caller: "user", expected: ir.CodeUnauthorized},
		"ordered":            {allowsCallerCancel: true, caller: "user", channel: "c", expected: ir.CodeUnauthorized},
		"another's call":     {allowsCallerCancel: true, caller: "admin", expected: ir.CodeUnauthorized},
		"of rules version 3": {allowsCallerCancel: true, caller: "user", rulesVersion: 3, expected: ir.CodeUnauthorized},
	} {
		t.Run(name, func(t *testing.T) {
			applications := []app.Application{forwarder{allowsCallerCancel: test.allowsCallerCancel}}
			n := gatewaytest.NewFromConfig(t, gatewaytest.Config{
				Seed: 1, Topology: parsed, RulesVersion: test.rulesVersion,
				Applications: applications, ShadowApplications: applications,
			})
			f := &fixture{n, t, n.GetLedger("alpha"), n.GetLedger("hub"), n.GetLedger("beta")}
			f.dropFirstAttempts(1)
			if call := (&ir.Call{Application: "script", Input: []byte(test.channel)}); test.caller == "user" {
				expectCode(t, f.executeAsUser(call), "")
			} else {
				expectCode(t, f.alpha.Execute(call)[0].Err, "")
			}
			id := ir.MessageID{Stream: ir.Stream{Source: alpha, Destination: beta, Application: "script"}, Sequence: 1}
			status, _ := f.alpha.GetSourceStatus(id)
			expectEqual(t, "the caller", status.Caller, test.caller)
			expectCode(t, f.executeAsUser(&ir.Cancel{ID: id}), test.expected)
			f.Settle(ir.Minute)
			expectEqual(t, "whether it is cancelled", f.getVerdict(id) == ir.VerdictCancelled, test.expected == "")
		})
	}
}
