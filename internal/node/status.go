package node

import (
	"encoding/json"
	"io"
	"net"
	"time"

	"github.com/fallowmere/hopgate/internal/agent"
	"github.com/fallowmere/hopgate/internal/api"
	"github.com/fallowmere/hopgate/internal/keys"
	"github.com/fallowmere/hopgate/internal/netdir"
	"github.com/fallowmere/hopgate/internal/probe"
	"github.com/fallowmere/hopgate/registry"
)

// maxClientRequestSize bounds the request of a client, which can neither offer nor request a revision.
const maxClientRequestSize = 64

// serveStatus implements transport.Config.ServeStatus.
func (r *reporter) serveStatus(caller keys.Identity, stream net.Conn, runEvent func(func())) {
	if api.CheckRevocation(caller, r.node.newest.Load()) != nil {
		return
	}
	isProcess, maxSize := caller.Kind == keys.KindProcess, int64(maxClientRequestSize)
	if isProcess {
		maxSize = probe.MaxStatusSize
	}
	var request probe.StatusRequest
	if json.NewDecoder(io.LimitReader(stream, maxSize)).Decode(&request) != nil {
		return
	}
	if !isProcess {
		request = probe.StatusRequest{}
	}
	if request.OfferedRevision != nil {
		r.installRevision(request.OfferedRevision, runEvent)
	}
	n, current := r.node, r.node.newest.Load()
	if request.IsDrained != nil && n.isLocalOrOperator(caller.Name) {
		n.isDrained.Store(*request.IsDrained)
	}
	status := probe.Status{
		IsDrained: n.isDrained.Load(),
		Revision:  current.Revision(), SigningKeys: n.Directory.ListSigningKeys(n.Name),
		IsRestartPending: n.Directory.IsRestartPending(n.Name),
		RulesVersion:     registry.RulesVersion,
		RestartingPeers:  r.updateRestartLeases(caller.Name, request.IsRestarting),
	}
	if number := request.RequestedNumber; number > 0 && number <= current.Revision() {
		status.RequestedRevision = current.Revisions()[number-1]
	}
	_ = json.NewEncoder(stream).Encode(status) // It fails only if the caller has left.
	_, _ = io.CopyN(io.Discard, stream, 2)     // Writes are asynchronous, so the caller closes first, after a newline.
}

// isLocalOrOperator reports whether the process called name is netdir.OperatorTool or has this process's host.
func (n *node) isLocalOrOperator(name string) bool {
	process := n.newest.Load().GetProcess(name)
	return name == netdir.OperatorTool || process != nil && process.Host == n.process.Host
}

// updateRestartLeases applies the probe.StatusRequest.IsRestarting of caller, and returns the processes with a lease.
func (r *reporter) updateRestartLeases(caller string, isRestarting *bool) (names []string) {
	if isRestarting != nil && *isRestarting {
		r.restartLeases.Store(caller, time.Now())
	} else if isRestarting != nil {
		r.restartLeases.Delete(caller)
	}
	for name, renewedAt := range r.restartLeases.Range {
		if time.Since(renewedAt.(time.Time)) < probe.RestartLeaseDuration {
			names = append(names, name.(string))
		}
	}
	return names
}

// installRevision passes signed to an agent if it is the next revision. An invalid one costs the actor no time.
func (r *reporter) installRevision(signed []byte, runEvent func(func())) {
	next, err := r.node.newest.Load().Apply(signed)
	if err != nil {
		r.node.dropSupersededRevisions(signed)
		return
	}
	runEvent(func() {
		if host, ok := r.role.(*agent.Host); ok {
			host.OfferRegistry(next)
		}
	})
}
