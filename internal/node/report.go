package node

import (
	"context"
	"encoding/json"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/fallowmere/hopgate/internal/actor"
	"github.com/fallowmere/hopgate/internal/agent"
	"github.com/fallowmere/hopgate/internal/api"
	"github.com/fallowmere/hopgate/internal/keys"
	"github.com/fallowmere/hopgate/internal/ledger"
	"github.com/fallowmere/hopgate/internal/linkstate"
	"github.com/fallowmere/hopgate/internal/netdir"
	"github.com/fallowmere/hopgate/internal/probe"
	"github.com/fallowmere/hopgate/internal/timeutil"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

const (
	// maxReportsPerClient bounds the concurrent probes of one client.
	maxReportsPerClient = 32
	reportTimeout       = 2 * probe.PingTimeout
	pongPollInterval    = 20 * time.Millisecond
)

// reporter serves the process's probe.Report. monitor and role belong to the actor's thread.
type reporter struct {
	node    *node
	monitor *probe.Monitor
	role    actor.Actor
	// runningCounts maps a client's name to the number of its probes in progress. It has its own mutex, so that
	// the limit holds while the actor is blocked too.
	mutex         sync.Mutex
	runningCounts map[string]int
	// restartLeases maps a process's name to the time.Time at which its rolling restart last renewed its lease.
	restartLeases sync.Map
}

// createActor returns the actor of create, monitored.
func (r *reporter) createActor(env actor.Environment, create func(actor.Environment) actor.Actor) actor.Actor {
	r.monitor, r.runningCounts = probe.NewMonitor(env), map[string]int{}
	r.role = create(r.monitor)
	return r.monitor.WrapActor(r.role)
}

func (r *reporter) countRefusal(submitter keys.Identity, code ir.Code) {
	r.monitor.CountRefusal(probe.Submitter{Name: submitter.Name, IsClient: submitter.Kind == keys.KindClient}, code)
}

// changeRunningCount adds delta to the client's count, unless that would exceed maxReportsPerClient.
func (r *reporter) changeRunningCount(clientName string, delta int) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.runningCounts[clientName]+delta > maxReportsPerClient {
		return false
	}
	r.runningCounts[clientName] += delta
	return true
}

// serveReport implements transport.Config.ServeClient. A refused client gets no report.
func (r *reporter) serveReport(ctx context.Context, client keys.Identity, stream net.Conn, runEvent func(func())) {
	current := r.node.newest.Load()
	if current.GetClient(client.Name) == nil || api.CheckRevocation(client, current) != nil ||
		!r.changeRunningCount(client.Name, 1) {
		return
	}
	defer r.changeRunningCount(client.Name, -1)
	report := probe.Report{Version: probe.Version, RulesVersion: registry.RulesVersion, Load: r.node.loadMeter.GetMeanLoad()}
	var startedAt time.Duration
	group := netdir.MapReplicasToLedgers(current)[r.node.Name]
	runEvent(func() {
		report.ReceivedAt, startedAt = r.monitor.Now(), r.monitor.Elapsed()
		if group != nil { // Followers exchange no frames until they need each other in an election.
			for _, member := range current.GetValidators(group.ID).Members {
				r.monitor.MarkUsed(member)
			}
		}
		isProcess := func(name string) bool { return current.GetProcess(name) != nil }
		report.SilentPeers = r.monitor.PingPeers(startedAt, isProcess)
	})
	// A peer that comes into use later would have less than PingTimeout to answer.
	wasPinged := func(name string) bool { return slices.Contains(report.SilentPeers, name) }
	for start := time.Now(); len(report.SilentPeers) > 0 && time.Since(start) < probe.PingTimeout; {
		if !timeutil.Sleep(ctx, pongPollInterval) {
			return
		}
		runEvent(func() { report.SilentPeers = r.monitor.PingPeers(startedAt, wasPinged) })
	}
	runEvent(func() { r.completeReport(&report) })
	if ctx.Err() == nil {
		r.node.describeInstallation(&report)
	}
	if ctx.Err() == nil && stream.SetDeadline(time.Now().Add(reportTimeout)) == nil {
		_ = json.NewEncoder(stream).Encode(report) // It fails only if the client has left.
		_, _ = stream.Read(make([]byte, 1))        // Writes are asynchronous, so the client closes first.
	}
}

func (r *reporter) completeReport(report *probe.Report) {
	role := r.role
	if monitor, ok := role.(*linkstate.Monitor); ok {
		role = monitor.Replica
	}
	switch role := role.(type) {
	case *agent.Host:
		if role.ListLinkFailures != nil {
			report.LinkFailures = role.ListLinkFailures()
		}
	case *ledger.Replica:
		status, disk := role.GetStatus(), role.GetDiskStatus()
		report.Replica = probe.Replica{
			RecoveryWait:        string(status.RecoveryWait),
			Digests:             status.Digests,
			Blockers:            role.ListBlockers(),
			AwaitsPermit:        status.AwaitsPermit,
			ClockOffset:         status.ClockOffset.Std(),
			WasDiskCorrupt:      r.node.wasDiskErased || status.DiskResets > 0,
			WasDiskEmpty:        disk.WasEmpty,
			StartIndex:          disk.StartIndex,
			AcknowledgedIndices: disk.AcknowledgedIndices,
			OldestDiskJobAge:    disk.OldestJobAge,
		}
	}
	report.Refusals, report.Uptime, report.SentAt = r.monitor.ListRefusals(), r.monitor.Elapsed(), r.monitor.Now()
}
