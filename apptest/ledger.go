package apptest

import (
	"encoding/json"
	"fmt"

	"github.com/fallowmere/hopgate/app"
	"github.com/fallowmere/hopgate/internal/gateway/gatewaytest"
	"github.com/fallowmere/hopgate/ir"
)

// Ledger is one client's handle of one ledger.
//
// An input of type string or []byte is passed as it is, and any other as JSON. A returned error is
// an *ir.Error; a handler's error has the code ir.CodeApplicationError. A method that writes runs
// the network until the write is final.
type Ledger struct {
	network      *Network
	ledger       *gatewaytest.Ledger
	name, client string
}

// Result is the result of a call.
type Result struct {
	Output []byte
	// Sent lists the messages that the handler sent.
	Sent []app.MessageID
}

// GetLedger returns the Administrator's handle of the ledger called name.
func (n *Network) GetLedger(name string) Ledger {
	n.t.Helper()
	_, err := n.harness.Registry.ResolveLedger(name)
	n.check(err)
	return Ledger{network: n, ledger: n.harness.GetLedger(name), name: name, client: Administrator}
}

// WithClient returns the handle of the same ledger for another client.
func (l Ledger) WithClient(name string) Ledger {
	l.network.t.Helper()
	if l.network.harness.Registry.GetClient(name) == nil {
		l.network.t.Fatalf("apptest: client %q is unknown; add it to Options.Clients", name)
	}
	l.client = name
	return l
}

// Call runs an application's OnCall.
func (l Ledger) Call(application string, input any) (Result, error) {
	l.network.t.Helper()
	return l.execute(&ir.Call{Application: application, Input: l.encodeInput(input)})
}

// MustCall is Call, and fails the test on an error.
func (l Ledger) MustCall(application string, input any) Result {
	l.network.t.Helper()
	result, err := l.Call(application, input)
	if err != nil {
		l.network.t.Fatalf("apptest: call of %s on %s with %s: %v", application, l.name, l.encodeInput(input), err)
	}
	return result
}

// Send saves the client's own message to an application that implements app.ClientSendable.
func (l Ledger) Send(application string, send app.Send) (app.MessageID, error) {
	l.network.t.Helper()
	policy := send.Policy
	ledgers, err := l.network.harness.Registry.ResolveLedgers(append([]string{send.Destination}, policy.ExcludedLedgers...))
	if err != nil {
		return app.MessageID{}, err
	}
	result, err := l.execute(&ir.Send{
		Destination: ledgers[0],
		Application: application,
		Channel:     send.Channel,
		Ordered:     send.Ordered,
		Timeout:     convertDuration(send.Timeout),
		Policy:      ir.Policy{Protocols: policy.Protocols, MinThreshold: policy.MinThreshold, MaxHops: policy.MaxHops, ExcludedLedgers: ledgers[1:]},
		Payload:     send.Payload,
	})
	if err != nil {
		return app.MessageID{}, err
	}
	return result.Sent[0], nil
}

// Cancel asks this ledger, the message's source, for a cancel attempt. The message may still execute.
func (l Ledger) Cancel(id app.MessageID) error {
	l.network.t.Helper()
	_, err := l.execute(&ir.Cancel{ID: l.network.resolveMessage(id)})
	return err
}

// Query runs an application's Query on the final state. It does not move the clock.
func (l Ledger) Query(application string, request any) ([]byte, error) {
	l.network.t.Helper()
	if err := l.checkRunning(); err != nil {
		return nil, err
	}
	response, refusal := l.ledger.QueryApplication(application, l.encodeInput(request))
	return response, convertRefusal(refusal)
}

// QueryJSON decodes the response to a query, and fails the test on an error.
func QueryJSON[T any](ledger Ledger, application string, request any) (value T) {
	ledger.network.t.Helper()
	response, err := ledger.Query(application, request)
	if err == nil {
		err = json.Unmarshal(response, &value)
	}
	if err != nil {
		ledger.network.t.Fatalf("apptest: query of %s on %s with %s: %v", application, ledger.name, ledger.encodeInput(request), err)
	}
	return value
}

func (l Ledger) encodeInput(input any) []byte {
	l.network.t.Helper()
	switch input := input.(type) {
	case []byte:
		return input
	case string:
		return []byte(input)
	}
	encoded, err := json.Marshal(input)
	l.network.check(err)
	return encoded
}

func (l Ledger) checkRunning() error {
	if l.ledger.IsDown {
		return ir.Errorf(ir.CodeUnavailable, "ledger %s is stopped", l.name)
	}
	return nil
}

func (l Ledger) execute(operation ir.Operation) (Result, error) {
	l.network.t.Helper()
	if err := l.checkRunning(); err != nil {
		return Result{}, err
	}
	var response *ir.Response
	transaction := l.ledger.Sign(ir.ClientTransaction{
		Sender:     l.client,
		Producer:   l.ledger.NewProducer(),
		Sequence:   1,
		Operations: []ir.Operation{operation},
	})
	if refusal := l.ledger.Submit(transaction, func(final ir.Response) { response = &final }); refusal != nil {
		return Result{}, refusal
	}
	l.network.AdvanceUntil(fmt.Sprintf("the transaction on %s is final", l.name), func() bool { return response != nil })
	if response.Err != nil {
		return Result{}, response.Err
	}
	result := Result{Output: response.Results[0].Output}
	current := l.network.harness.Registry
	for _, id := range response.Results[0].Sent {
		result.Sent = append(result.Sent, app.MessageID{
			Source:      l.name,
			Destination: current.GetLedgerName(id.Destination),
			Application: id.Application,
			Sequence:    id.Sequence,
		})
	}
	return result, convertRefusal(response.Results[0].Err)
}
