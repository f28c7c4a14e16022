package promises

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

const (
	// maxRate and maxSendCount bound the load and the record, which takes about 120 bytes per send.
	maxRate      = 1_000_000
	maxSendCount = 200_000_000
	// logReadTimeout bounds the reads before the load and after the drain.
	logReadTimeout = 3 * time.Minute
)

// Options configure Run.
type Options struct {
	// Directory is a network directory or a client bundle, and Client the name of a client in it.
	Directory, Client string
	// FlowsPath names a CSV file as for `hopgate bench --flows`. If empty, all pairs have equal weights.
	FlowsPath string
	// Rate is the messages per second. ProbeRate of them are cancelled, repeated, given a short
	// timeout or only sampled, and followed by status and proof.
	Rate, ProbeRate float64
	// EntryReadRate is the inbox entries per second whose status and proof are read as soon as they arrive.
	EntryReadRate float64
	// KeyedRate is the messages per second, beyond Rate, that sources with rules version 4 send in keyed batches.
	KeyedRate float64
	Duration  time.Duration
	// DrainTimeout bounds the wait for settlement after the load; 0 is twice the largest floor plus 2 minutes.
	DrainTimeout time.Duration
	// StallTimeout is that of the producers; 0 is the SDK's default.
	StallTimeout time.Duration
	Seed         uint64
}

type recorder struct {
	options Options
	// repeatClient shares no connection or producer with client.
	client, repeatClient *client.Client
	// readers are client, one with PreferFollowers, and one with PreferFollowers and ClockReads.
	readers []*client.Client
	// initial is the registry at the start of the run.
	genesis, initial *registry.Registry
	// rollbackError is the last rolled_back that a read has got.
	rollbackError atomic.Pointer[error]
	// runID starts every payload.
	runID string
	flows []*flowState
	// probes are the goroutines that follow single messages.
	probes sync.WaitGroup
	// entryReads are the goroutines that read the status and proof of inbox entries.
	entryReads sync.WaitGroup

	// mutex guards the lists of record, except the flows' sends and the inboxes.
	mutex  sync.Mutex
	record *Record
}

// Run puts load on a running network, waits until its messages are settled, and returns what it observed.
func Run(ctx context.Context, options Options) (*Record, error) {
	totalRate := options.Rate + options.KeyedRate
	hasValidRates := options.Rate > 0 && totalRate <= maxRate && min(options.KeyedRate, options.ProbeRate, options.EntryReadRate) >= 0
	if !hasValidRates || options.Duration <= 0 || totalRate*options.Duration.Seconds() > maxSendCount {
		return nil, fmt.Errorf("rate %v, keyed rate %v, probe rate %v, entry read rate %v, duration %v: "+
			"expected positive values, and at most %d messages/s and %d messages",
			options.Rate, options.KeyedRate, options.ProbeRate, options.EntryReadRate, options.Duration, maxRate, maxSendCount)
	}
	r := &recorder{options: options, runID: rand.Text()[:runIDSize]}
	var err error
	if r.genesis, err = loadGenesis(options.Directory); err != nil {
		return nil, err
	}
	var clients []*client.Client
	for _, clientOptions := range []client.Options{{}, {}, {PreferFollowers: true}, {PreferFollowers: true, ClockReads: true}} {
		clientOptions.Name = options.Client
		opened, err := client.Open(options.Directory, clientOptions)
		if err != nil {
			return nil, err
		}
		defer opened.Close()
		clients = append(clients, opened)
	}
	r.repeatClient, r.client, r.readers = clients[0], clients[1], clients[1:]
	r.initial = r.client.RefreshRegistry(ctx)
	if err := r.prepareFlows(r.initial); err != nil {
		return nil, err
	}
	err = r.recordRun(ctx)
	current := r.client.RefreshRegistry(ctx)
	for _, flow := range r.record.Flows {
		ends, _ := current.ResolveLedgers([]string{flow.Source, flow.Destination}) // No ledger loses its name.
		flow.IsCancelledByRetirement = current.GetPhase(ends...) >= registry.PhaseCancelling
	}
	return r.record, err
}

func loadGenesis(directory string) (*registry.Registry, error) {
	encoded, err := os.ReadFile(filepath.Join(directory, "manifest.json"))
	if err != nil {
		return nil, err
	}
	manifest, err := registry.DecodeManifest(encoded)
	if err != nil {
		return nil, err
	}
	return registry.New(manifest)
}

func (r *recorder) prepareFlows(current *registry.Registry) (err error) {
	flows := listFlows(current)
	if r.options.FlowsPath != "" {
		if flows, err = selectFlows(flows, r.options.FlowsPath); err != nil {
			return err
		}
	}
	if len(flows) == 0 {
		return errors.New("no two ledgers of the network have a path")
	}
	r.record = &Record{
		Flows: flows, Inboxes: map[string]*Inbox{}, OutcomeLogs: map[string]*OutcomeLog{}, Restores: map[string]Restore{},
		RefusalCounts: map[ir.Code]int{}, SendErrors: map[ir.Code]string{}, RateLimitedSources: map[string]bool{},
	}
	var maxFloor time.Duration
	for index, flow := range flows {
		source := current.GetLedgerByName(flow.Source)
		destination := current.GetLedgerByName(flow.Destination)
		r.flows = append(r.flows, &flowState{
			Flow:       flow,
			index:      uint32(index),
			stream:     ir.Stream{Source: source.ID, Destination: destination.ID, Application: client.DefaultApplication},
			idPrefix:   flow.Source + "/" + flow.Destination + "/" + client.DefaultApplication + "/",
			hasRulesV4: source.HasRulesV4(),
		})
		flow.EarlyCancellations = map[uint64]bool{}
		r.record.Inboxes[flow.Destination] = &Inbox{}
		maxFloor = max(maxFloor, flow.Floor)
	}
	if r.options.DrainTimeout == 0 {
		r.options.DrainTimeout = 2*maxFloor + 2*time.Minute
	}
	return nil
}

// openOutcomeReaders returns a reader for each source of bySource that has an outcome log.
func (r *recorder) openOutcomeReaders(ctx context.Context, bySource map[string][]*flowState) (readers []*outcomeReader, err error) {
	ctx, cancel := context.WithTimeout(ctx, logReadTimeout)
	defer cancel()
	for source, flows := range bySource {
		if flows[0].hasRulesV4 {
			reader, err := r.openOutcomeReader(ctx, flows)
			if err != nil {
				return nil, fmt.Errorf("list the outcomes of %s: %w", source, err)
			}
			readers = append(readers, reader)
		}
	}
	return readers, nil
}

func (r *recorder) recordRun(ctx context.Context) error {
	bySource, totalWeight := map[string][]*flowState{}, 0.0
	for _, flow := range r.flows {
		bySource[flow.Source] = append(bySource[flow.Source], flow)
		totalWeight += flow.Weight
	}
	outcomeReaders, err := r.openOutcomeReaders(ctx, bySource)
	if err != nil {
		return err
	}
	r.record.Start = time.Now()
	followContext, stopFollowing := context.WithCancel(ctx)
	defer stopFollowing()
	runContext, stopRun := context.WithTimeout(ctx, r.options.Duration+r.options.DrainTimeout)
	defer stopRun()
	var followers, sources sync.WaitGroup
	var consumers []*consumer
	for name, inbox := range r.record.Inboxes {
		added := &consumer{recorder: r, ledger: name, inbox: inbox}
		consumers = append(consumers, added)
		followers.Go(func() { added.followInbox(followContext, runContext) })
		followers.Go(func() { added.commitPeriodically(followContext) })
	}
	for _, reader := range outcomeReaders {
		followers.Go(func() { reader.followOutcomes(followContext) })
	}
	for _, flows := range bySource {
		sources.Go(func() { r.generateLoad(runContext, flows, r.options.Rate/totalWeight) })
	}
	sources.Wait()
	r.probes.Wait()
	for _, flows := range bySource {
		sources.Go(func() { r.waitForSettlement(runContext, flows) })
	}
	sources.Wait()
	stopFollowing()
	followers.Wait()
	r.entryReads.Wait()

	finalContext, stopFinal := context.WithTimeout(ctx, logReadTimeout)
	defer stopFinal()
	for _, finished := range consumers {
		followers.Go(func() { finished.rereadInbox(finalContext) })
	}
	for _, reader := range outcomeReaders {
		followers.Go(func() { reader.rereadOutcomes(finalContext) })
	}
	followers.Wait()
	// A log that cannot be read uses all of finalContext.
	statusContext, stopStatuses := context.WithTimeout(ctx, logReadTimeout)
	defer stopStatuses()
	r.recordRestores(statusContext)
	r.readFinalStatuses(statusContext)
	r.checkRollbackError()
	return ctx.Err()
}

func (r *recorder) getElapsed() time.Duration { return time.Since(r.record.Start) }

// appendLocked appends values to one of the lists that the recorder's mutex guards.
func appendLocked[T any](r *recorder, list *[]T, values ...T) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	*list = append(*list, values...)
}

func (r *recorder) addError(format string, arguments ...any) {
	appendLocked(r, &r.record.Errors, fmt.Sprintf(format, arguments...))
}

// sleepFor returns false if ctx ends before duration has passed.
func sleepFor(ctx context.Context, duration time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(duration):
		return true
	}
}
