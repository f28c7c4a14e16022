package breakdown

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/fallowmere/hopgate/internal/stage"
	"github.com/fallowmere/hopgate/internal/timeutil"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

const (
	// pollInterval also bounds the spans that are lost with a leader that crashes.
	pollInterval   = 2 * time.Second
	requestTimeout = 2 * time.Second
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
		p := &poller{spans: NewLedgerSpans()}
		for _, name := range current.GetValidators(ledger).Members {
			p.replicas = append(p.replicas, &replica{
				Process: current.GetProcess(name), transport: &http.Transport{TLSClientConfig: newTLSConfig(name)},
			})
		}
		c.spans[ledger] = p.spans
		c.running.Go(func() { p.pollUntilDone(ctx, pollInterval*time.Duration(index)/time.Duration(len(ledgers))) })
	}
	return c
}

// Stop polls each ledger once more, and returns all spans.
func (c *Collector) Stop() map[ir.LedgerID]*LedgerSpans {
	c.cancel()
	c.running.Wait()
	return c.spans
}

type replica struct {
	*registry.Process
	transport *http.Transport
	cursor    uint64
}

type poller struct {
	replicas    []*replica
	leaderIndex int
	spans       *LedgerSpans
}

func (p *poller) pollUntilDone(ctx context.Context, delay time.Duration) {
	for isRunning := true; isRunning; delay = pollInterval {
		isRunning = timeutil.Sleep(ctx, delay)
		p.pollLeader(context.WithoutCancel(ctx))
	}
	for _, r := range p.replicas {
		r.transport.CloseIdleConnections()
	}
}

// pollLeader starts with the previous leader, which has the spans up to the change. Errors are not
// reported, because missing spans appear as stage.Unknown.
func (p *poller) pollLeader(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, 2*requestTimeout)
	defer cancel()
	for range p.replicas {
		page, _ := p.replicas[p.leaderIndex].fetchPage(ctx)
		p.spans.AddSpans(page.Spans)
		index := slices.IndexFunc(p.replicas, func(r *replica) bool { return r.Name == page.LeaderName })
		switch index {
		case p.leaderIndex:
			return
		case -1:
			p.leaderIndex = (p.leaderIndex + 1) % len(p.replicas)
		default:
			p.leaderIndex = index
		}
	}
}

func (r *replica) fetchPage(ctx context.Context) (stage.Page, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	address := fmt.Sprintf("https://%s%s?cursor=%d", r.APIAddress, stage.Path, r.cursor)
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, address, nil)
	if err != nil {
		return stage.Page{}, err
	}
	response, err := r.transport.RoundTrip(request)
	if err != nil {
		return stage.Page{}, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return stage.Page{}, fmt.Errorf("replica %s answered %s", r.Name, response.Status)
	}
	body, err := io.ReadAll(io.LimitReader(response.Body, stage.MaxPageSize))
	if err != nil {
		return stage.Page{}, err
	}
	page, err := stage.DecodePage(body)
	if err != nil {
		return stage.Page{}, err
	}
	r.cursor = page.NextCursor
	return page, nil
}
