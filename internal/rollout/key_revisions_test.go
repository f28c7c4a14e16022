package rollout

import (
	"slices"
	"testing"

	"github.com/fallowmere/hopgate/internal/knownissue"
	"github.com/fallowmere/hopgate/internal/longtest"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// addEpochs gives the key set called name epochCount epochs, and returns it.
func addEpochs(t *testing.T, o *Operator, name string, epochCount int) *registry.KeySet {
	t.Helper()
	keySet := *o.Registry().GetKeySet(name)
	keySet.Epochs, keySet.Active = slices.Repeat(keySet.Epochs, epochCount), uint32(epochCount)
	for index := range epochCount - 1 {
		keySet.Epochs[index].ValidUntil = 1_700_000_000_000
	}
	requireNoError(t, o.Revise(t.Context(), "add epochs", registry.Records{KeySets: []registry.KeySet{keySet}}))
	return o.Registry().GetKeySet(name)
}

func TestRotationOfLargeKeySetsTakesSeveralRevisions(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	n := newFakeNetwork(t, 0)
	status, err := n.runChange(func(o *Operator) error {
		keySets := []*registry.KeySet{addEpochs(t, o, "a-validators", 1700), addEpochs(t, o, "b-validators", 1700)}
		requireNoError(t, o.Rotate(t.Context(), keySets, 0, Activation{}))
		return o.Revoke(t.Context(), keySets, Revocation{})
	})
	requireCode(t, err, ir.CodeTooLarge)
	n.requireAgreement(6)
	if status.NeedsActivation() {
		t.Errorf("the staged key sets are %v, expected none", status.StagedKeySets)
	}
}

func TestKnownIssueKeySetOutgrowsARevision(t *testing.T) {
	t.Parallel()
	_, err := newFakeNetwork(t, 0).runChange(func(o *Operator) (err error) {
		addEpochs(t, o, "a-validators", 3250)
		for rotationCount := 0; err == nil && rotationCount < 20; rotationCount++ {
			err = o.Rotate(t.Context(), selectValidators(o), 0, Activation{Deferred: true})
		}
		return err
	})
	knownissue.Expect(t, ir.GetCode(err) == ir.CodeTooLarge, "a key set of 4 members takes about 3,250 epochs")
}
