package chaos

import (
	"context"
	"sync"
	"time"

	"github.com/fallowmere/hopgate/internal/forge"
	"github.com/fallowmere/hopgate/internal/linkquery"
	"github.com/fallowmere/hopgate/internal/timeutil"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

const (
	// A pool takes up to collectCount batches of each link per collectInterval.
	collectInterval = 500 * time.Millisecond
	collectCount    = 4
	maxPoolSize     = 128
)

// pooledBatch is a batch that its receiver has consumed.
type pooledBatch struct {
	linkIndex   int
	genuine     *ir.Delivery
	encoded     []byte
	packetCount int
	// forged is the batch's first packet with a spliced history, or without a history an altered payload.
	forged *ir.Delivery
}

// pool holds the batches that one ledger has consumed recently.
type pool struct {
	ledger ir.LedgerID
	// profiles are the links into the ledger.
	profiles []*registry.Profile

	mutex   sync.Mutex
	batches []*pooledBatch
	// next is the sequence that the leader admits next on each link.
	next []uint64
}

func (p *pool) hasBatches() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return len(p.batches) > 0
}

// startPool returns a pool that goroutines in collectors keep current until ctx ends. They outlast
// errors, because other faults may be in progress.
func (i *Injector) startPool(ctx context.Context, ledger ir.LedgerID, collectors *sync.WaitGroup) *pool {
	p := &pool{ledger: ledger}
	var links []ir.LinkID
	for _, outbound := range i.registry.GetOutbound(ledger) {
		if isUsable(outbound) {
			links, p.profiles, p.next = append(links, outbound.ID.Reverse()), append(p.profiles, i.registry.GetProfile(outbound.ID.Reverse())), append(p.next, 1)
		}
	}
	for linkIndex := range links {
		collectors.Go(func() { i.collectBatches(ctx, p, linkIndex) })
	}
	collectors.Go(func() {
		for timeutil.Sleep(ctx, pollInterval) {
			progress, _ := queryLedger(ctx, i, ledger, func(c *linkquery.Client, done func([]linkquery.Inbound, *ir.Error)) { c.GetInbound(links, done) })
			p.mutex.Lock()
			for index, inbound := range progress {
				p.next[index] = inbound.Admitted + 1
			}
			p.mutex.Unlock()
		}
	})
	return p
}

// collectBatches adds a link's consumed batches to p. On an idle link it sends filler messages until p has one.
func (i *Injector) collectBatches(ctx context.Context, p *pool, linkIndex int) {
	profile, collected := p.profiles[linkIndex], uint64(0)
	var previous *ir.Delivery
	for isRunning := true; isRunning; isRunning = timeutil.Sleep(ctx, collectInterval) {
		inbound, err := i.getInbound(ctx, profile.ID)
		if err != nil {
			continue
		}
		first := max(collected+1, inbound.Final+1-min(inbound.Final, collectCount))
		batches, _ := i.readBatches(ctx, profile.ID, first, int(max(inbound.Final+1, first)-first))
		collected = max(collected, inbound.Final)
		for _, batch := range batches {
			if pooled, err := i.preparePooledBatch(batch, previous); err == nil {
				pooled.linkIndex, previous = linkIndex, batch
				p.mutex.Lock()
				p.batches = append(p.batches[max(len(p.batches)+1-maxPoolSize, 0):], pooled)
				p.mutex.Unlock()
			}
		}
		if !p.hasBatches() && profile.Link.ChallengeWindow <= maxAwaitedWindow {
			_, _ = i.sendFiller(ctx, profile) // the next round tries again
		}
	}
}

// preparePooledBatch restores batch's evidence and splices it with previous, which may be nil.
func (i *Injector) preparePooledBatch(batch, previous *ir.Delivery) (_ *pooledBatch, err error) {
	if batch.Evidence, err = i.forge.SignCheckpoint(batch.Link, batch.Checkpoint); err != nil {
		return nil, err
	}
	bundle, err := ir.DecodeRawBundle(batch.Body)
	if err != nil {
		return nil, err
	}
	pooled := &pooledBatch{genuine: batch, encoded: batch.Encode(), packetCount: len(bundle.Packets)}
	for _, name := range []string{"relayer_splice", "relayer_altered_payload"} {
		attack, _ := forge.FindAttack(name)
		if pooled.forged, err = i.forge.BuildAttack(attack, forge.Material{Genuine: batch, Other: previous}); err == nil {
			break
		}
	}
	return pooled, err
}
