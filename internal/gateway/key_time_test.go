package gateway_test

import (
	"testing"

	"github.com/fallowmere/hopgate/ir"
)

// submitKey passes a keyed call through alpha's admission, and returns the refusal of the transaction or nil.
func (f *fixture) submitKey(producer ir.ProducerID, createdAt ir.Time) (refusal *ir.Error) {
	transaction := ir.ClientTransaction{
		Sender: "user", Producer: producer, Sequence: 1, Operations: []ir.Operation{&ir.Call{Application: "script"}},
		KeyCreatedAt: createdAt, ValidUntil: max(createdAt, f.Now).Add(ir.DefaultValidity + ir.Second),
	}
	if err := f.alpha.Submit(f.alpha.Sign(transaction), func(final ir.Response) { refusal = final.Err }); err != nil {
		return err
	}
	f.alpha.WaitForResponses()
	return refusal
}

// The repeat has another producer, so the ledger lacks its key, as one does that has lost the first try's block.
func TestKeyFromAClockThatIsAheadIsSavedOnceAcrossARestore(t *testing.T) {
	for _, lead := range []ir.Duration{0, 1, 5 * ir.Second, 10 * ir.Minute, 22 * ir.Hour} {
		t.Run(lead.Std().String(), func(t *testing.T) {
			f := newFixtureWithRules(t, 3)
			createdAt := f.Now.Add(lead)
			isAcceptedBefore := f.submitKey(f.alpha.NewProducer(), createdAt) == nil
			if lead == 0 && !isAcceptedBefore {
				t.Fatal("a key with lead 0 was refused before the restore")
			}
			f.restoreAlpha()
			f.Now = max(f.Now, createdAt)
			if isAcceptedBefore && f.submitKey(f.alpha.NewProducer(), createdAt) == nil {
				t.Error("the key was saved before and after the restore")
			}
		})
	}
}

func TestNewKeyIsRefusedUntilItsCreationTime(t *testing.T) {
	f := newFixtureWithRules(t, 3)
	producer, createdAt := f.alpha.NewProducer(), f.Now.Add(ir.Minute)
	expectCode(t, f.submitKey(producer, createdAt), ir.CodeInvalidArgument)
	f.Now = createdAt - 1
	expectCode(t, f.submitKey(producer, createdAt), ir.CodeRateLimited)
	f.Now = createdAt
	expectEqual(t, "the refusal at the creation time", f.submitKey(producer, createdAt), nil)
	expectEqual(t, "the refusal of a known key", f.submitKey(producer, f.Now.Add(ir.Hour)), nil)
}
