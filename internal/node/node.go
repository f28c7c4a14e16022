// Package node runs one process of a network: a replica or an agent.
package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/signal"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fallowmere/hopgate/app"
	"github.com/fallowmere/hopgate/internal/actor"
	"github.com/fallowmere/hopgate/internal/agent"
	"github.com/fallowmere/hopgate/internal/agents"
	"github.com/fallowmere/hopgate/internal/keys"
	"github.com/fallowmere/hopgate/internal/loadmeter"
	"github.com/fallowmere/hopgate/internal/metrics"
	"github.com/fallowmere/hopgate/internal/netdir"
	"github.com/fallowmere/hopgate/internal/probe"
	"github.com/fallowmere/hopgate/internal/storage/diskfile"
	"github.com/fallowmere/hopgate/internal/transport"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/protocol"
	"github.com/fallowmere/hopgate/registry"
	"github.com/fallowmere/hopgate/signature"
)

var errProcessReplaced = errors.New("a revision has moved or replaced this process")

// Config names a process and what its binary provides.
type Config struct {
	Directory    netdir.Directory
	Name         string
	Protocols    protocol.Set
	Applications []app.Application
	// ForceRecovery is ledger.Config.ForceRecovery.
	ForceRecovery bool
	// LostReplicas is ledger.Config.LostReplicas.
	LostReplicas []string
	// AwaitRestore marks a replica's disk as a copy. See storage.Disk.IsCopy.
	AwaitRestore bool
	// Supervised says that a service manager restarts the process when it exits.
	Supervised bool
	// DataDirectory, unless empty, takes everything that the process writes. Directory is then a bundle that it only reads.
	DataDirectory netdir.Directory
	// LogOutput, unless nil, takes the log in place of its file.
	LogOutput io.Writer
	// ProbeAddress, unless empty, is where the process serves /livez and /readyz without TLS.
	ProbeAddress string
}

// node is what all roles share.
type node struct {
	Config
	process     *registry.Process
	logger      *slog.Logger
	lock        *netdir.Lock
	credentials *keys.Credentials
	signatures  *signature.Verifier
	runtime     *transport.Runtime
	reports     *reporter
	probes      *probes
	// diskGeneration is the replica's netdir.Directory.LoadDiskGeneration.
	diskGeneration uint32
	// stopRole ends runRole with a cause.
	stopRole context.CancelCauseFunc
	// wasDiskErased is set before the runtime starts.
	wasDiskErased bool
	signals       chan os.Signal
	background    sync.WaitGroup
	overhead      metrics.Overhead
	loadMeter     loadmeter.Meter
	// isLeader is set on a replica that led its ledger at its last block.
	isLeader atomic.Bool
	// isSpare is ledger.Replica.IsSpare at a block since followLoad last cleared it.
	isSpare atomic.Bool
	// newest is the registry with the highest revision that the process has seen.
	newest atomic.Pointer[registry.Registry]
	// newestSaved is closed when the attempt to save the revisions of newest has ended. It is nil if none was necessary.
	newestSaved atomic.Pointer[chan struct{}]
	// memberLosses maps a lostMember to its recovery.MemberLoss.
	memberLosses sync.Map
	// isDrained is probe.Status.IsDrained.
	isDrained atomic.Bool
	// clockOffset is a time.Duration.
	clockOffset  atomic.Int64
	degradation  atomic.Pointer[netdir.Degradation]
	haltedLinks  atomic.Pointer[[]ir.LinkID]
	diskThrottle diskfile.Throttle
}

// Run runs the process until ctx ends, which is a graceful stop, or until the process fails. It
// changes settings of the Go runtime and handles signals, so a program calls it once.
func Run(ctx context.Context, config Config) error {
	n := &node{Config: config, signals: make(chan os.Signal, 8), probes: &probes{}}
	signal.Notify(n.signals, syscall.SIGUSR1, syscall.SIGUSR2)
	defer signal.Stop(n.signals)
	if err := syncBundle(vfs.Default, n.Directory, n.Name); err != nil {
		return err
	}
	if n.DataDirectory != "" {
		if err := n.DataDirectory.LinkBundle(n.Directory, n.Name); err != nil {
			return err
		}
		n.Directory = n.DataDirectory
	}
	manifest, err := n.loadRegistry()
	if err != nil {
		return err
	}
	residency, err := n.loadResidency()
	if err != nil {
		return err
	}
	if n.credentials, err = keys.LoadCredentials(n.Directory.GetProcessDirectory(n.Name), []byte(manifest.Authority)); err != nil {
		return err
	}
	if n.lock, err = n.Directory.LockProcess(n.Name); err != nil {
		return err
	}
	defer n.lock.Close()
	if n.LogOutput == nil {
		logFile, err := openLogFile(n.Directory.GetLogPath(n.Name), maxLogSize)
		if err != nil {
			return err
		}
		defer logFile.Close()
		queue := newFileLogQueue(logFile)
		defer queue.Close()
		n.LogOutput = queue
	}
	if n.logger, err = newLogger(n.LogOutput, n.Name); err != nil {
		return err
	}
	if n.ProbeAddress != "" {
		server, err := n.probes.listen(n.ProbeAddress)
		if err != nil {
			return err
		}
		defer server.Close()
	}
	if err := n.runUntilStopped(ctx, residency); err != nil {
		n.logger.Error(netdir.LogProcessFailed, "error", err)
		return err
	}
	n.logger.Info(netdir.LogProcessStopped)
	return nil
}

func (n *node) loadRegistry() (*registry.Manifest, error) {
	manifest, err := n.Directory.LoadManifest()
	if err != nil {
		return nil, err
	}
	current, err := registry.New(manifest)
	if err == nil {
		current, err = n.Directory.ApplyRevisions(current)
	}
	if err != nil {
		return nil, err
	}
	if err := n.Protocols.CheckRegistry(current); err != nil {
		return nil, err
	}
	n.newest.Store(current)
	n.process, err = netdir.ResolveProcess(current, n.Name)
	return manifest, err
}

// loadResidency fails unless the process may run from its directory.
func (n *node) loadResidency() (*netdir.Residency, error) {
	residency, err := n.Directory.LoadResidency(n.newest.Load())
	if err != nil {
		return nil, err
	}
	return residency, residency.CheckProcess(n.process)
}

// runUntilStopped runs the role again whenever a revision moves or replaces the process. It keeps the lock.
func (n *node) runUntilStopped(ctx context.Context, residency *netdir.Residency) error {
	for {
		if err := n.prepareDataDirectory(residency.Replacements[n.Name]); err != nil {
			return err
		}
		roleCtx, stopRole := context.WithCancelCause(ctx)
		n.stopRole = stopRole
		err := n.runRole(roleCtx)
		stopRole(nil)
		if err != nil || ctx.Err() != nil || !errors.Is(context.Cause(roleCtx), errProcessReplaced) {
			return err
		}
		current := n.newest.Load()
		n.logger.Info("restarting", "cause", errProcessReplaced, "revision", current.Revision())
		n = &node{
			Config: n.Config, process: current.GetProcess(n.Name), logger: n.logger, lock: n.lock,
			credentials: n.credentials, signals: n.signals, probes: n.probes,
		}
		n.newest.Store(current)
		if residency, err = n.loadResidency(); err != nil {
			return err
		}
		if err := n.lock.ClearListening(); err != nil {
			return err
		}
	}
}

// isReplaced reports whether current gives the process other addresses or an empty disk.
func (n *node) isReplaced(current *registry.Registry) bool {
	record := current.GetProcess(n.Name)
	if record.Address != n.process.Address || record.APIAddress != n.process.APIAddress {
		return true
	}
	if record.Role != registry.RoleReplica || record.Generation <= n.diskGeneration {
		return false
	}
	return netdir.MapReplacementGenerations(current)[n.Name] > n.diskGeneration
}

func (n *node) runRole(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer n.background.Wait()
	defer cancel()
	limits := chooseResources(n.newest.Load(), n.process)
	n.signatures = signature.NewVerifier(limits.signatureCacheSize)
	n.loadMeter.WatchSignal = make(chan struct{}, 1)
	n.background.Go(func() { n.followLoad(ctx, limits) })
	n.background.Go(func() { manageMemory(ctx, limits.heapGrowthPercent) })
	if n.process.Role == registry.RoleReplica {
		return n.runReplica(ctx, limits)
	}
	var host *agent.Host
	if err := n.startTransport(func(env actor.Environment) actor.Actor {
		host = n.newAgent(env)
		return host
	}, func(from string) { host.ReceivePartialFrame(from) }); err != nil {
		return err
	}
	return errors.Join(n.serve(ctx, func() string { return "" }), n.runtime.Close())
}

func (n *node) newAgent(env actor.Environment) *agent.Host {
	host, err := agents.New(env, agents.Config{
		Registry: n.newest.Load(), Protocols: n.Protocols, Keyring: n.Directory.GetProcessKeyring(n.Name),
		Signatures: n.signatures, OnRegistry: n.observeRegistry,
	})
	if err != nil {
		env.Fail(fmt.Errorf("create the agent: %w", err))
	}
	return host
}

func (n *node) startTransport(create func(actor.Environment) actor.Actor, onPartialFrame func(string)) (err error) {
	blocked := n.loadFaults()
	n.reports = &reporter{node: n}
	n.runtime, err = transport.Start(transport.Config{
		OnPartialFrame: func(from string) {
			n.reports.monitor.RecordArrival(from)
			onPartialFrame(from)
		},
		ServeClient: n.reports.serveReport,
		ServeStatus: n.reports.serveStatus, StatusProtocol: probe.StatusProtocol,
		Name: n.Name, ListenAddress: netdir.GetListenAddress(n.process.Address),
		Credentials: n.credentials, Resolve: n.resolvePeer, GetGeneration: n.getGeneration, Logger: n.logger,
		CoalescesWrites: n.process.Role == registry.RoleRelayer, LoadMeter: &n.loadMeter,
	}, func(env actor.Environment) actor.Actor {
		monitored := n.reports.createActor(offsetEnvironment{Environment: env, offset: &n.clockOffset}, create)
		filtered := linkFilter{Actor: monitored, env: env, haltedLinks: &n.haltedLinks}
		return &frameShaper{Actor: filtered, env: env, degradation: &n.degradation}
	})
	if err == nil {
		n.runtime.SetBlockedPeers(blocked.Inbound, blocked.Outbound)
	}
	return err
}

func (n *node) resolvePeer(name string) (address string, ok bool) {
	if process := n.newest.Load().GetProcess(name); process != nil {
		return process.Address, true
	}
	return "", name == netdir.OperatorTool
}

func (n *node) getGeneration(name string) uint32 { return n.newest.Load().GetGeneration(name) }

// observeRegistry runs on the actor's thread. It saves newer revisions, so that a restart can
// resolve the peers that they add or move, and restarts the role if they replace this process.
func (n *node) observeRegistry(current *registry.Registry) {
	if !current.IsNewerThan(n.newest.Load()) {
		return
	}
	saved := make(chan struct{})
	n.newestSaved.Store(&saved)
	n.newest.Store(current)
	n.background.Go(func() {
		defer close(saved)
		if err := n.Directory.SaveRevisions(current); err != nil {
			n.logger.Warn("cannot save the registry's revisions", "revision", current.Revision(), "error", err)
		}
		if n.isReplaced(current) {
			n.stopRole(errProcessReplaced)
		}
	})
}

// waitForSavedRevisions returns when the directory has the revisions that the process has seen, their save has
// failed, or ctx has ended.
func (n *node) waitForSavedRevisions(ctx context.Context) {
	if saved := n.newestSaved.Load(); saved != nil {
		select {
		case <-*saved:
		case <-ctx.Done():
		}
	}
}

// serve announces the process and handles signals until ctx or the runtime ends. findObstacle runs on the actor's
// thread, and returns why the process is not ready, or "".
func (n *node) serve(ctx context.Context, findObstacle func() string) error {
	if n.ProbeAddress != "" {
		n.background.Go(func() { n.probes.keepSampled(ctx, n.runEvent, findObstacle) })
	}
	if err := n.lock.MarkListening(n.Supervised); err != nil {
		return err
	}
	n.logger.Info("process started", "role", n.process.Role, "pid", os.Getpid(), "address", n.process.Address,
		"revision", n.newest.Load().Revision(), "certificate_expiry", n.credentials.GetExpiry())
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-n.runtime.Done():
			return nil
		case received := <-n.signals:
			if received == syscall.SIGUSR1 {
				n.background.Go(func() { n.writeProfiles(ctx) })
				continue
			}
			blocked := n.loadFaults()
			n.runtime.SetBlockedPeers(blocked.Inbound, blocked.Outbound)
		}
	}
}

// runEvent runs callback on the actor's thread and waits for it. After an error the callback may
// still run.
func (n *node) runEvent(ctx context.Context, callback func()) error {
	done := make(chan struct{})
	n.runtime.Post(func() {
		defer close(done)
		callback()
	})
	select {
	case <-done:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	case <-n.runtime.Done():
		return cmp.Or(n.runtime.Err(), errors.New("the process is stopping"))
	}
}
