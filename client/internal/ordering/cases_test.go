package ordering_test

import (
	"encoding/json"
	"os"
	"testing"

	"github.com/fallowmere/hopgate/client/internal/ordering"
	"github.com/fallowmere/hopgate/ir"
)

// sharedCases are those that the TypeScript SDK runs too.
type sharedCases struct {
	Actions []struct {
		Refusal   ir.Code
		Detail    string
		IsUnsaved bool `json:"is_unsaved"`
		HasKey    bool `json:"has_key"`
		Expected  ordering.Action
	}
	// The Code of a send is that of its expected error, or empty.
	Gaps map[string][]struct {
		Event, Key string
		Code       ir.Code
	}
}

func loadSharedCases(t *testing.T) (cases sharedCases) {
	encoded, err := os.ReadFile("../../../testdata/ordering.json")
	if err == nil {
		err = json.Unmarshal(encoded, &cases)
	}
	if err != nil || len(cases.Actions) == 0 || len(cases.Gaps) == 0 {
		t.Fatalf("the cases are %v with the error %v, expected actions and gaps", cases, err)
	}
	return cases
}

func TestSharedActionCases(t *testing.T) {
	for _, test := range loadSharedCases(t).Actions {
		var refusal *ir.Error
		if test.Refusal != "" {
			refusal = &ir.Error{Code: test.Refusal, Detail: test.Detail}
		}
		if action := ordering.SelectAction(refusal, test.IsUnsaved, test.HasKey); action != test.Expected {
			t.Errorf("the action for %+v is %s", test, action)
		}
	}
}

func TestSharedGapCases(t *testing.T) {
	for name, steps := range loadSharedCases(t).Gaps {
		var channel ordering.Channel
		for index, step := range steps {
			var key ir.ProducerID
			copy(key[:], step.Key)
			switch step.Event {
			case "gap":
				channel.AddGap(&ir.Error{Code: step.Code}, key)
			case "answer":
				channel.RecordKeyedAnswer(key)
			case "resume":
				channel.Resume()
			case "reconcile":
				channel.Reconcile(true)
			case "send":
				if isAdmitted, err := channel.AdmitWrite(0, key); isAdmitted != (step.Code == "") || err != nil && err.Code != step.Code {
					t.Errorf("%s: step %d is admitted: %t, with the error %v, expected the code %q", name, index, isAdmitted, err, step.Code)
				}
			default:
				t.Fatalf("%s: step %d has the unknown event %q", name, index, step.Event)
			}
		}
	}
}

// Another goroutine sends message 2 during the call of Flush, whose caller therefore knows nothing of its failure.
func TestFlushKeepsTheStopOfALaterMessage(t *testing.T) {
	var channel ordering.Channel
	var producer, other ordering.Producer
	message, _ := channel.Accept(&producer, 2)
	message.Fail(&ir.Error{Code: ir.CodePaused})
	message.Report()
	channel.Flush(&producer, 1)
	channel.Flush(&other, 2)
	if state, otherState := channel.GetState(&producer), channel.GetState(&other); state != ordering.Stopped || otherState != ordering.Open {
		t.Errorf("the states are %s and %s, expected stopped and open", state, otherState)
	}
	if channel.Flush(&producer, 2); !channel.IsIdle() {
		t.Errorf("the state is %s after the second Flush, expected an idle channel", channel.GetState(&producer))
	}
}

// Another sender's gap stops the producer, but the ledger has refused none of its messages in flight.
func TestGapFencesNoTransmittedMessage(t *testing.T) {
	var channel ordering.Channel
	var producer ordering.Producer
	transmitted, _ := channel.Accept(&producer, 1)
	transmitted.Transmit(true)
	queued, _ := channel.Accept(&producer, 2)
	channel.AddGap(&ir.Error{Code: ir.CodePaused}, ir.ProducerID{})
	channel.Resume()
	if _, err := queued.Admit(); err == nil || transmitted.IsFenced() {
		t.Errorf("the queued message has the error %v, and the other is fenced: %t, expected an error and false", err, transmitted.IsFenced())
	}
}
