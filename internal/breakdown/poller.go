package breakdown

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"slices"
	"time"

	"github.com/fallowmere/hopgate/internal/stage"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

const (
	// PollInterval is the time between two polls of a leader. It also bounds the spans that are lost if that crashes.
	PollInterval   = 2 * time.Second
	requestTimeout = 2 * time.Second
	idleTimeout    = 30 * time.Second
)

type replica struct {
	*registry.Process
	transport *http.Transport
	cursor    uint64
}

// poller fetches the pages of one ledger's leader. It is not safe for concurrent use.
type poller struct {
	replicas    []*replica
	leaderIndex int
}

func newPoller(current *registry.Registry, ledger ir.LedgerID, newTLSConfig func(processName string) *tls.Config) *poller {
	p := &poller{}
	for _, name := range current.GetValidators(ledger).Members {
		transport := &http.Transport{TLSClientConfig: newTLSConfig(name), IdleConnTimeout: idleTimeout}
		p.replicas = append(p.replicas, &replica{Process: current.GetProcess(name), transport: transport})
	}
	return p
}

// hasReplicas reports whether p has the ledger's members and their addresses in current.
func (p *poller) hasReplicas(current *registry.Registry, ledger ir.LedgerID) bool {
	return slices.EqualFunc(p.replicas, current.GetValidators(ledger).Members, func(r *replica, name string) bool {
		return r.Name == name && r.APIAddress == current.GetProcess(name).APIAddress
	})
}

func (p *poller) closeConnections() {
	for _, r := range p.replicas {
		r.transport.CloseIdleConnections()
	}
}

// pollLeader calls handlePage with each answer. It starts with the previous leader, which has the spans up to the
// change. Errors are not reported, because the callers show missing spans as unknown.
func (p *poller) pollLeader(ctx context.Context, handlePage func(replicaName string, page stage.Page)) {
	ctx, cancel := context.WithTimeout(ctx, 2*requestTimeout)
	defer cancel()
	for count := 0; count < len(p.replicas) && ctx.Err() == nil; count++ {
		polled := p.replicas[p.leaderIndex]
		page, err := polled.fetchPage(ctx)
		if err == nil {
			handlePage(polled.Name, page)
		}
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
