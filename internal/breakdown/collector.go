package breakdown

import (
	"context"
	"crypto/tls"
	"sync"
	"time"

	"github.com/fallowmere/hopgate/internal/stage"
	"github.com/fallowmere/hopgate/internal/timeutil"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// Collector polls the spans of ledgers' leaders.
type Collector struct {
	cancel  context.CancelFunc
	running sync.WaitGroup
	spans   map[ir.LedgerID]*LedgerSpans
}

// StartCollector polls the ledgers until Stop.
func StartCollector(
	current *registry.Registry, ledgers []ir.LedgerID, newTLSConfig func(processName string) *tls.Config,
) *Collector {
	ctx, cancel := context.WithCancel(context.Background())
	c := &Collector{cancel: cancel, spans: map[ir.LedgerID]*LedgerSpans{}}
	for index, ledger := range ledgers {
		p, spans := newPoller(current, ledger, newTLSConfig), NewLedgerSpans()
		c.spans[ledger] = spans
		delay := PollInterval * time.Duration(index) / time.Duration(len(ledgers))
		c.running.Go(func() {
			defer p.closeConnections()
			for isRunning := true; isRunning; delay = PollInterval {
				isRunning = timeutil.Sleep(ctx, delay)
				p.pollLeader(context.WithoutCancel(ctx), func(_ string, page stage.Page) { spans.AddSpans(page.Spans) })
			}
		})
	}
	return c
}

// Stop polls each ledger once more, and returns all spans.
func (c *Collector) Stop() map[ir.LedgerID]*LedgerSpans {
	c.cancel()
	c.running.Wait()
	return c.spans
}
