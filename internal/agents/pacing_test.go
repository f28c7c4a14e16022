package agents_test

import (
	"testing"
	"time"

	"github.com/fallowmere/hopgate/apps/inbox"
	"github.com/fallowmere/hopgate/internal/knownissue"
	"github.com/fallowmere/hopgate/internal/ledger/clientwire"
	"github.com/fallowmere/hopgate/internal/longtest"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/protocol/committee"
	"github.com/fallowmere/hopgate/registry"
	"github.com/fallowmere/hopgate/signature"
)

func TestBacklogWaitsForNothingButItsReceiver(t *testing.T) {
	t.Parallel()
	f := newSilentFixture(t, committee.Name, 0, 0)
	f.payload = make([]byte, 16<<10)
	f.reviseLink(func(link *registry.Link) { link.Paused = true })
	f.send(20 * time.Second)
	f.reviseLink(func(link *registry.Link) { link.Paused = false })
	f.waitForExecution(2 * time.Second) // The relayer's backoff takes up to 1 s of that.
}

// createBacklog leaves the batches of duration in the link's outbox, and resumes the link.
func (f *fixture) createBacklog(duration time.Duration) {
	f.payload = make([]byte, 4<<10)
	f.reviseLink(func(link *registry.Link) { link.Paused = true })
	f.send(duration)
	f.reviseLink(func(link *registry.Link) { link.Paused = false })
}

func TestLongBacklogDrainsAsFastAsTheReceiverApplies(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	for _, f := range []*fixture{newFixture(t, committee.Name, 0), newSilentFixture(t, committee.Name, 0, 0)} {
		f.createBacklog(2 * time.Minute)
		f.waitForExecution(12 * time.Second)
	}
}

func TestStandbyLeavesAPacedBacklogToThePrimary(t *testing.T) {
	t.Parallel()
	f := newSilentFixture(t, committee.Name, 0, 0)
	f.createBacklog(time.Minute)
	f.World.RunFor(2 * time.Second) // The standby has taken over the paused link, and yields.
	var standbyCount int
	f.World.Filter = func(from, _ string, frame []byte) bool {
		if from == f.profile.From.Relayers[1] && isDelivery(frame) {
			standbyCount++
		}
		return true
	}
	if f.waitForExecution(time.Minute); standbyCount > 0 {
		t.Errorf("the standby submitted %d batches, expected 0", standbyCount)
	}
}

// isDelivery reports whether frame submits a batch of the fixture's link.
func isDelivery(frame []byte) bool { return getDeliveryLink(frame) == linkID }

// getDeliveryLink returns the link of the delivery that frame submits, or 0.
func getDeliveryLink(frame []byte) ir.LinkID {
	request, err := clientwire.DecodeRequest(frame)
	if err != nil || clientwire.Kind(frame[0]) != clientwire.KindSubmit {
		return 0
	}
	transaction, _ := ir.DecodeTransaction(request.Payload)
	if delivery, ok := transaction.(*ir.Delivery); ok {
		return delivery.Link
	}
	return 0
}

func TestBatchesBehindADelayedOneAreNotLogged(t *testing.T) {
	t.Parallel()
	f := newFixture(t, committee.Name, 0)
	f.send(2 * time.Second)
	f.reviseLink(func(link *registry.Link) { link.RateLimit = 10 })
	f.createBacklog(4 * time.Second)
	f.waitForExecution(time.Minute)
	if count := f.getOverview(destination).Refusals[ir.CodeSequenceGap]; count > 0 {
		t.Errorf("the destination counts %d refusals with sequence_gap, expected 0", count)
	}
}

// throttleLink lets one batch pass per four sendIntervals.
func (f *fixture) throttleLink() {
	var nextDeliveryAt time.Duration
	f.World.Filter = func(_, _ string, frame []byte) bool {
		if !isDelivery(frame) {
			return true
		}
		isDue := f.World.Elapsed() >= nextDeliveryAt
		if isDue {
			nextDeliveryAt = f.World.Elapsed() + 4*sendInterval
		}
		return isDue
	}
}

func TestKnownIssueLightClientWaitsBehindAHeavyOne(t *testing.T) {
	t.Parallel()
	f, key := newFixture(t, committee.Name, 0), signature.NewPrivateKey(signature.Seed{1})
	f.revise(registry.Records{Clients: []registry.Client{{Name: "light", Key: key.Public()}}}, source, destination)
	f.throttleLink()
	f.send(3 * time.Second)
	light := f.SignOperations(source, &ir.Send{Destination: destination, Application: inbox.Name, Timeout: 3 * ir.Second})
	light.Sender = "light"
	digest, _ := light.Hash(f.Registry.Network())
	light.Signature = key.Sign(digest)
	f.submit(source, light)
	f.waitUntil(time.Minute, "every message settles", func() bool { return f.getOverview(source).Totals.Settled == f.savedCount+1 })
	knownissue.Expect(t, f.getOverview(destination).Totals.Failed == 1, "a client's only message expires in another client's queue")
}

func TestSourceSavesOnlyWhatItsPathCarries(t *testing.T) {
	t.Parallel()
	f := newFixture(t, committee.Name, 0)
	f.throttleLink()
	f.send(time.Minute)
	if executed := f.getOverview(destination).Totals.Executed; executed == 0 || executed < f.savedCount*3/4 {
		t.Errorf("%d of %d saved messages executed, expected at least three quarters", executed, f.savedCount)
	}
}
