package health

import (
	"context"
	"crypto/tls"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/internal/keys"
	"github.com/fallowmere/hopgate/internal/netdir"
	"github.com/fallowmere/hopgate/internal/probe"
	"github.com/fallowmere/hopgate/internal/timeutil"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

const (
	// DefaultWindow is how long past events stay in the findings.
	DefaultWindow = 5 * time.Minute
	// probeTimeout is how long a ledger or a process may take to answer. It exceeds probe.PingTimeout.
	probeTimeout = 5 * time.Second
	// channelListTimeout is how long a ledger's stalled channels may take, and each RoutineClosedChannels of its closed ones.
	channelListTimeout = 30 * time.Second
	// RoutineClosedChannels is the number of a ledger's closed channels that delays no report of a fault.
	RoutineClosedChannels = 10_000
	// installationTimeout is the part of probeTimeout in which a ledger may catch up with the newest revision.
	installationTimeout, installationPollInterval = 4 * time.Second, 100 * time.Millisecond
	// maxRefusalCount is the length of a ledger's refusal log.
	maxRefusalCount = 8192
	// ledgerConcurrency and processConcurrency bound the open connections.
	ledgerConcurrency, processConcurrency = 32, 256
)

// Observation is the input of Diagnose. A ledger or process that is absent from its map was not observed.
type Observation struct {
	Registry *registry.Registry
	Time     time.Time
	// Window is how far before Time an event, such as a forgery, still gives a finding.
	Window    time.Duration
	Ledgers   map[string]LedgerObservation
	Processes map[string]ProcessObservation
	// PermittedLedgers names the ledgers for which the directory has an unused restore permit.
	PermittedLedgers []string
	// UnstartedLedgers names the ledgers whose first-start permits the directory has.
	UnstartedLedgers []string
	// OperatorCertificateExpiry is that of netdir.OperatorTool, or zero if the directory lacks its certificate.
	OperatorCertificateExpiry time.Time
	// UnprobedCertificateExpiries has, by name, those of the directory's unrevoked clients and retired replicas.
	UnprobedCertificateExpiries map[string]time.Time
}

// LedgerObservation is what a ledger's API answered. Overview is nil if Err is set.
type LedgerObservation struct {
	Overview *client.Overview
	Err      error
	Replicas []client.ReplicaStatus
	Refusals []client.Refusal
	// RefusalsErr and ChannelsErr say why Refusals or the channels of Overview are incomplete.
	RefusalsErr, ChannelsErr error
	// ForkedRegistry is the ledger's registry if one of its revisions differs from the observer's, and otherwise nil.
	ForkedRegistry *registry.Registry
	// RevisionsErr says why the ledger's revisions are not compared with the observer's.
	RevisionsErr error
}

// ProcessObservation is the result of a process's probe, and what the directory shows if the probe failed.
type ProcessObservation struct {
	probe.Result
	Local LocalState
	// IsExternal is set if the process does not run from the observer's directory, but from a bundle or a container's volume.
	IsExternal bool
}

// Observer reads a network's state with one client's credentials.
type Observer struct {
	Client      *client.Client
	directory   netdir.Directory
	credentials *keys.Credentials
	// refusals maps a ledger's name to the last result of ReadRefusals.
	refusals sync.Map
}

// NewObserver returns an Observer for network, which was opened from directory.
func NewObserver(directory netdir.Directory, network *client.Client) (*Observer, error) {
	secrets, err := directory.LoadClient(network.Name())
	if err != nil {
		return nil, err
	}
	return &Observer{Client: network, directory: directory, credentials: secrets.Credentials}, nil
}

// NewTLSConfig returns the configuration of a connection to the process processName.
func (o *Observer) NewTLSConfig(processName string) *tls.Config {
	return o.credentials.ClientConfig(processName)
}

// ObserveNetwork observes every ledger and process once. It reads about maxClosedCount closed channels per ledger.
func (o *Observer) ObserveNetwork(ctx context.Context, window time.Duration, maxClosedCount int) Observation {
	observed := Observation{Registry: o.Client.RefreshRegistry(ctx), Time: time.Now(), Window: window}
	observed.OperatorCertificateExpiry = readCertificateExpiry(o.directory.GetProcessDirectory(netdir.OperatorTool))
	observed.UnprobedCertificateExpiries = readUnprobedExpiries(o.directory, observed.Registry)
	for _, record := range observed.Registry.Records().Ledgers { // First, because a leader may consume a permit meanwhile.
		if o.directory.HasRestorePermit(record.Name, record.Incarnation) {
			observed.PermittedLedgers = append(observed.PermittedLedgers, record.Name)
		}
		if o.directory.HasFirstStartPermit(record.Name) {
			observed.UnstartedLedgers = append(observed.UnstartedLedgers, record.Name)
		}
	}
	var group sync.WaitGroup
	observeProcess := o.newProcessObserver(ctx, observed.Registry)
	group.Go(func() {
		observed.Processes = collectByName(observed.Registry.Records().Processes, processConcurrency,
			func(process registry.Process) (string, ProcessObservation) {
				return process.Name, observeProcess(process)
			})
	})
	observed.Ledgers = collectByName(observed.Registry.Records().Ledgers, ledgerConcurrency,
		func(ledger registry.Ledger) (string, LedgerObservation) {
			observed := o.observeLedger(ctx, ledger.Name, observed.Registry.Revision())
			observed.ForkedRegistry, observed.RevisionsErr = o.fetchForkedRegistry(ctx, ledger.Name, observed.Overview.GetRevision())
			observed.ChannelsErr = readChannels(ctx, observed.Overview, maxClosedCount, o.Client.AppendChannels)
			return ledger.Name, observed
		})
	group.Wait()
	confirmNetworkFaults(observed, func(process registry.Process) ProcessObservation {
		timeutil.Sleep(ctx, reprobeDelay) // The probe fails if ctx has ended.
		return observeProcess(process)
	})
	resampleDisks(observed, func(process registry.Process) time.Duration {
		ctx, cancel := context.WithTimeout(ctx, probeTimeout)
		defer cancel()
		timeutil.Sleep(ctx, slowDiskJobAge) // Fetch fails if ctx has ended.
		return probe.Fetch(ctx, process.Address, o.NewTLSConfig(process.Name)).Replica.OldestDiskJobAge
	})
	return observed
}

// readChannels extends overview up to maxClosedCount closed channels, with one channelListTimeout per call of appendChannels.
func readChannels(
	ctx context.Context, overview *client.Overview, maxClosedCount int, appendChannels func(context.Context, *client.Overview, int) error,
) error {
	for limit := RoutineClosedChannels; ; limit += RoutineClosedChannels {
		ctx, cancel := context.WithTimeout(ctx, channelListTimeout)
		err := appendChannels(ctx, overview, min(limit, maxClosedCount))
		cancel()
		if err != nil || len(overview.GetNextChannelToken()) == 0 || limit >= maxClosedCount {
			return err
		}
	}
}

// resampleDisks raises OldestDiskJobAge to the result of fetchJobAge for the replicas of each link that is late without
// a known cause. Their first reports may be from the start of a slow write.
func resampleDisks(observed Observation, fetchJobAge func(registry.Process) time.Duration) {
	var ledgerNames []string
	for _, finding := range Diagnose(observed) {
		if finding.Kind == KindLink && finding.Cause == CauseRelayLate {
			ledgerNames = append(ledgerNames, finding.Ledgers...)
		}
	}
	var replicas []registry.Process
	for name, ledger := range netdir.MapReplicasToLedgers(observed.Registry) {
		if slices.Contains(ledgerNames, ledger.Name) && observed.Processes[name].Version > 0 {
			replicas = append(replicas, *observed.Registry.GetProcess(name))
		}
	}
	maps.Copy(observed.Processes, collectByName(replicas, processConcurrency,
		func(process registry.Process) (string, ProcessObservation) {
			sample := observed.Processes[process.Name]
			sample.Replica.OldestDiskJobAge = max(sample.Replica.OldestDiskJobAge, fetchJobAge(process))
			return process.Name, sample
		}))
}

func (o *Observer) observeLedger(ctx context.Context, name string, revision uint64) (observed LedgerObservation) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	var group sync.WaitGroup
	group.Go(func() { observed.Replicas, _ = o.Client.ListReplicas(ctx, name) }) // name is in the registry.
	observed.Overview, observed.Err = o.readCurrentOverview(ctx, name, revision)
	if len(observed.Overview.GetRefusals()) > 0 {
		observed.Refusals, observed.RefusalsErr = o.ReadRefusals(ctx, name)
	}
	group.Wait()
	return observed
}

// readCurrentOverview returns the overview of the ledger called name once that has installed revision, or else the
// last one before installationTimeout. Ledgers install a revision one after another, so one sample cannot tell a
// change in progress from an interrupted one.
func (o *Observer) readCurrentOverview(ctx context.Context, name string, revision uint64) (*client.Overview, error) {
	installation, cancel := context.WithTimeout(ctx, installationTimeout)
	defer cancel()
	overview, err := o.Client.GetOverview(ctx, name)
	for err == nil && overview.Revision < revision && timeutil.Sleep(installation, installationPollInterval) {
		if later, err := o.Client.GetOverview(installation, name); err == nil {
			overview = later
		}
	}
	return overview, err
}

// ReadRefusals returns the refusal log of the ledger called name, oldest first. It fetches only the entries
// that its last result lacks. The caller must not modify the result.
func (o *Observer) ReadRefusals(ctx context.Context, name string) ([]client.Refusal, error) {
	stored, _ := o.refusals.Load(name)
	known, _ := stored.([]client.Refusal)
	var after uint64
	if len(known) > 0 {
		after = known[len(known)-1].Index
	}
	added, err := o.Client.ListRefusals(ctx, name, after)
	if code := ir.GetCode(err); code == ir.CodePruned || code == ir.CodeCursorAhead {
		known = nil
		added, err = o.Client.ListRefusals(ctx, name, 0)
	}
	if len(added) > 0 {
		known = slices.Concat(known, added)
		known = known[max(len(known)-maxRefusalCount, 0):]
	}
	o.refusals.Store(name, known)
	return known, err
}

// newProcessObserver returns a function that observes one process of current.
func (o *Observer) newProcessObserver(ctx context.Context, current *registry.Registry) func(registry.Process) ProcessObservation {
	isExternal := newExternalProcessCheck(o.directory, current)
	return func(process registry.Process) ProcessObservation {
		observed := ProcessObservation{Result: *o.fetchReport(ctx, &process, current.Revision()), IsExternal: isExternal(&process)}
		if observed.Err != nil {
			observed.Local = readLocalState(o.directory, &process)
		}
		return observed
	}
}

func collectByName[Item, Value any](
	items []Item,
	concurrency int,
	observe func(Item) (string, Value),
) map[string]Value {
	values := make(map[string]Value, len(items))
	var mutex sync.Mutex
	var group errgroup.Group
	group.SetLimit(concurrency)
	for _, item := range items {
		group.Go(func() error {
			name, value := observe(item)
			mutex.Lock()
			defer mutex.Unlock()
			values[name] = value
			return nil
		})
	}
	_ = group.Wait() // A value holds its own error.
	return values
}

// IsOutage reports whether err says that a ledger serves no reads, so that a list goes on without it.
func IsOutage(err error) bool {
	return ir.GetCode(err) == ir.CodeUnavailable || ir.GetCode(err) == ir.CodeRolledBack
}
