package node

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/pprof"
	"os"
	"time"

	"github.com/fallowmere/hopgate/app"
	"github.com/fallowmere/hopgate/internal/actor"
	"github.com/fallowmere/hopgate/internal/api"
	"github.com/fallowmere/hopgate/internal/gateway"
	"github.com/fallowmere/hopgate/internal/inspect"
	"github.com/fallowmere/hopgate/internal/ledger"
	"github.com/fallowmere/hopgate/internal/ledger/digest"
	"github.com/fallowmere/hopgate/internal/ledger/schedule"
	"github.com/fallowmere/hopgate/internal/linkstate"
	"github.com/fallowmere/hopgate/internal/metrics"
	"github.com/fallowmere/hopgate/internal/monotonic"
	"github.com/fallowmere/hopgate/internal/netdir"
	"github.com/fallowmere/hopgate/internal/stage"
	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/internal/storage"
	"github.com/fallowmere/hopgate/internal/storage/datadir"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// entryEndTimeout bounds the wait for Replica.PauseBetweenEntries.
const entryEndTimeout = 1500 * time.Millisecond

// shutdownTimeout is the time that the responses in progress get at a graceful stop.
const shutdownTimeout = 200 * time.Millisecond

func (n *node) runReplica(ctx context.Context, limits resources) (err error) {
	record := netdir.MapReplicasToLedgers(n.newest.Load())[n.Name]
	if record == nil {
		return ir.Errorf(ir.CodeInvalidArgument, "replica %s is a validator of no ledger", n.Name)
	}
	disk, err := n.openDisk(record.ID, limits)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, disk.Close()) }()
	if disk.IsGenesis() {
		disk = initialDisk{Disk: disk, directory: n.Directory, ledgerName: record.Name}
	}
	if err := n.completeRevisions(ctx, record.ID, disk.IsGenesis()); err != nil {
		return err
	}
	listener, err := net.Listen("tcp", netdir.GetListenAddress(n.process.APIAddress))
	if err != nil {
		return fmt.Errorf("open the API port: %w", err)
	}
	defer listener.Close()
	lastResult, err := n.openLastResult()
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, lastResult.Close()) }()
	var replica *ledger.Replica
	if err := n.startTransport(func(env actor.Environment) actor.Actor {
		replica = n.newReplica(env, record, disk, lastResult)
		n.overhead.GetApplyLag = replica.GetApplyLag
		n.keepTimeSaved(env, replica)
		return linkstate.NewMonitor(env, replica, linkstate.Config{
			Ledger: record.ID, Keyring: n.Directory.GetProcessKeyring(n.Name), Signatures: n.signatures,
		})
	}, func(from string) { replica.ReceivePartialFrame(from) }); err != nil {
		return err
	}
	n.background.Go(func() { n.watchReplacement(ctx) })
	n.background.Go(func() { n.keepAgentsUpdated(ctx, replica) })
	n.background.Go(func() { n.followRegistryAfterRetirement(ctx, record.ID, replica) })
	server := n.newAPIServer(record.ID, replica)
	serving, stopServing := context.WithCancel(ctx)
	serverErr := make(chan error, 1)
	go func() {
		serverErr <- server.Serve(listener)
		stopServing()
	}()
	err = n.serve(serving, func() string { return findReplicaObstacle(replica.GetStatus()) })
	n.closeReplica(replica)
	shutdown, cancel := context.WithTimeout(context.Background(), shutdownTimeout)
	defer cancel()
	if server.Shutdown(shutdown) != nil {
		server.Close()
	}
	if failure := <-serverErr; !errors.Is(failure, http.ErrServerClosed) {
		err = errors.Join(err, fmt.Errorf("serve the API: %w", failure))
	}
	return errors.Join(err, n.runtime.Close())
}

// closeReplica lets replica finish its log entry first, so that its next start replays nothing.
func (n *node) closeReplica(replica *ledger.Replica) {
	isPaused := make(chan struct{})
	n.runtime.Post(func() { replica.PauseBetweenEntries(func() { close(isPaused) }) })
	select {
	case <-isPaused:
	case <-n.runtime.Done():
	case <-time.After(entryEndTimeout):
	}
	_ = n.runEvent(context.Background(), replica.Close) // Runtime.Close returns the runtime's failure.
}

func (n *node) openGateway(
	id ir.LedgerID, current *registry.Registry, store statemachine.Store,
) (*gateway.Gateway, error) {
	return gateway.Open(gateway.Config{
		Ledger: id, Genesis: current, Protocols: n.Protocols, Applications: n.Applications, DrawSample: rand.IntN,
		Signatures: n.signatures, ObserveHistory: n.overhead.ObserveHistory, ObservePanic: newPanicLogger(n.logger),
	}, store)
}

func (n *node) newReplica(env actor.Environment, record *registry.Ledger, disk storage.Disk, last *lastResult) (replica *ledger.Replica) {
	current := n.newest.Load()
	savedTime, awaitsClockSync := n.loadSavedTime()
	return ledger.NewReplica(env, ledger.Config{
		Ledger: record.ID, Replicas: current.GetValidators(record.ID).Members,
		FinalityDelay: record.FinalityDelay, BlockInterval: record.BlockInterval, TickGroup: schedule.FindGroup(current, record.ID),
		SavedTime: savedTime, AwaitsClockSync: awaitsClockSync, MaxMonotonicLead: monotonic.MaxLead,
		Disk: disk, Keyring: n.Directory.GetProcessKeyring(n.Name), Verifier: n.signatures, ForceRecovery: n.ForceRecovery,
		LostReplicas: n.LostReplicas, RestorePermits: n.newRestorePermits(record.Name), SaveDroppedBlocks: n.saveDroppedBlocks,
		GetMemberLoss: n.getMemberLoss, EndMemberLoss: n.endMemberLoss, IsDrained: n.isDrained.Load,
		LastResult: last.memory[:digest.LastResultSize], BuildRecord: last,
		Open: func(store statemachine.Store) (statemachine.Machine, error) {
			machine, err := n.openGateway(record.ID, current, store)
			if err != nil {
				return nil, err
			}
			n.observeRegistry(machine.GetRegistry())
			return machine, nil
		},
		CountHostProcesses: n.countHostProcesses,
		GetHost:            func(name string) string { return n.newest.Load().GetProcess(name).Host },
		FindOrigin:         func(transaction []byte) (stage.Origin, bool) { return stage.FindOrigin(n.newest.Load(), transaction) },
		OnBlock: func(machine statemachine.Machine) {
			_, tickInterval := replica.GetNextTick()
			n.isLeader.Store(tickInterval > 0)
			n.isSpare.Store(replica.IsSpare())
			n.observeRegistry(machine.(inspect.Gateway).GetRegistry())
		},
	})
}

func (n *node) countHostProcesses(name string) (count int) {
	current := n.newest.Load()
	host, processes := current.GetProcess(name).Host, current.Records().Processes
	for index := range processes {
		if processes[index].Host == host {
			count++
		}
	}
	return count
}

func (n *node) newAPIServer(id ir.LedgerID, replica *ledger.Replica) api.Server {
	var applicationNames []string
	for _, application := range n.Applications {
		applicationNames = append(applicationNames, application.Name())
	}
	metricsConfig := metrics.Config{
		Ledger: id, Replica: replica, Overhead: &n.overhead, RunEvent: n.runEvent,
		GetStatistics: n.runtime.GetStatistics, GetCertificateExpiry: n.credentials.GetExpiry, GetLoad: n.loadMeter.GetMeanLoad,
		GetBackupTime: func() time.Time { return n.Directory.LoadBackupTime(n.Name) },
	}
	processToken, restoreProgress := rand.Uint64(), n.Directory.LoadRestoreProgress(n.newest.Load().GetLedgerName(id))
	serveStatus := http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		var status ledger.Status
		var witness string
		var restoredHeight, verifiedHeight uint64
		var encodedTermSpans []byte
		var awaitsClockSync, hasOriginalDisk bool
		var droppedBlocks []netdir.DroppedBlocks
		droppedFiles := n.listDroppedBlocksFiles()
		if err := n.runEvent(request.Context(), func() {
			droppedBlocks = selectLostBlocks(replica, droppedFiles)
			status, hasOriginalDisk, restoredHeight = replica.GetStatus(), replica.HasOriginalDisk(), replica.GetRestoredHeight()
			verifiedHeight, encodedTermSpans = replica.GetVerifiedHeight(), replica.EncodeTermSpans()
			if blockers := replica.ListBlockers(); len(blockers) > 0 && !blockers[0].AwaitsRestore() {
				witness = n.newest.Load().GetLedgerName(blockers[0].Ledger)
				awaitsClockSync = blockers[0].AwaitsClockSync()
			}
		}); err != nil {
			http.Error(response, err.Error(), http.StatusServiceUnavailable)
			return
		}
		writeStatus(response, netdir.ReplicaStatus{
			Name: n.Name, PID: os.Getpid(), Leader: status.Leader, State: string(status.Role),
			Term: status.Term, Height: status.AppliedHeight, RulesVersion: registry.RulesVersion, Applications: applicationNames,
			ApplicationVersions: app.GetVersionRanges(n.Applications), MinRulesVersion: registry.MinRulesVersion,
			AwaitedWitness: witness, AwaitsRestore: status.AwaitsRestore, AwaitsClockSync: awaitsClockSync,
			IsDiverged: status.Digests.DisputedHeight > 0, Incarnation: status.Incarnation, IsElected: status.LeaderName == n.Name,
			FirstStartToken: status.FirstStartToken, AwaitsPermit: status.AwaitsPermit, ProcessToken: processToken,
			HasOriginalDisk: hasOriginalDisk, IsDrained: n.isDrained.Load(), RestoredHeight: restoredHeight, RestoreProgress: restoreProgress,
			VerifiedHeight: verifiedHeight, EncodedTermSpans: encodedTermSpans,
			DroppedBlocks: droppedBlocks, AbandonedPaths: datadir.ListAbandoned(n.Directory.GetDataDirectory(n.Name)),
		})
	})
	return api.NewServer(api.Config{
		OnRefusal: n.reports.countRefusal, WaitForSavedRevisions: n.waitForSavedRevisions,
		Ledger: id, Replica: replica, Post: n.runtime.Post, GetNewestRegistry: n.newest.Load, Logger: n.logger,
		Protocols: n.Protocols, NewResolutionChecker: n.newResolutionChecker,
		OnStreamUpdate: func(delay time.Duration) { replica.GetStages().Histograms[stage.Reading].Observe(delay) },
		RecoveryHandlers: map[string]http.Handler{
			"GET " + api.MetricsPath: metrics.NewRecoveryHandler(metricsConfig),
			"GET " + netdir.StatusPath: http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
				writeStatus(response, netdir.ReplicaStatus{Name: n.Name, State: string(ledger.RoleRecovering)})
			}),
		},
		Handlers: map[string]http.Handler{
			"GET " + api.MetricsPath:           metrics.NewHandler(metricsConfig),
			"GET " + stage.Path:                metrics.NewStageHandler(metricsConfig),
			"GET " + netdir.StatusPath:         serveStatus,
			"POST " + netdir.ClockPath:         n.newClockHandler(replica),
			"POST " + netdir.SkipWitnessPath:   n.newSkipWitnessHandler(replica),
			"POST " + netdir.FirstStartPath:    n.newFirstStartHandler(replica),
			"POST " + netdir.FinishRestorePath: n.newFinishRestoreHandler(replica),
			"POST " + netdir.LossPath:          http.HandlerFunc(n.serveLossDeclaration),
			"POST " + netdir.DiskQueryPath:     http.HandlerFunc(n.serveDiskQuery),
			"GET " + netdir.BackupPath:         n.newBackupHandler(id, replica),
			"POST " + netdir.BackupPath:        refuseProcesses(http.HandlerFunc(n.serveBackupReport)),
			api.ProfilePath:                    http.HandlerFunc(pprof.Index),
			api.ProfilePath + "profile":        http.HandlerFunc(pprof.Profile),
			api.ProfilePath + "trace":          http.HandlerFunc(pprof.Trace),
		},
	}, n.credentials.ServerConfig())
}

func writeStatus(response http.ResponseWriter, status netdir.ReplicaStatus) {
	response.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(response).Encode(status) // It fails only if the client has left.
}
