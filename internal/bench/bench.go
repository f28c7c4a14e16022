// Package bench generates open-loop load on a running network, audits it, and measures overhead,
// CPU and the other figures that docs/operate/benchmarking.md defines.
package bench

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/internal/audit"
	"github.com/fallowmere/hopgate/internal/audit/history"
	"github.com/fallowmere/hopgate/internal/audit/live"
	"github.com/fallowmere/hopgate/internal/breakdown"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

const (
	// drainMargin is added to the floors in the default drain timeout. It covers retries after a fault.
	drainMargin = 90 * time.Second
	// finishTimeout bounds reading the logs to their ends after the drain.
	finishTimeout    = time.Minute
	pollInterval     = 50 * time.Millisecond
	sampleInterval   = 2 * time.Second
	progressInterval = 5 * time.Second
)

// run is the state of one load generator.
type run struct {
	options  *Options
	id       uint64
	client   *client.Client
	routes   *routeTable
	workload workload
	// equivalentRate bounds the workload's getEquivalentRate. It is 0 for a trace.
	equivalentRate float64
	// follower.Mutex also guards tracker.
	follower *live.Follower
	tracker  *tracker
	senders  senderSet
	result   *Measurements
	logMutex sync.Mutex
}

// Run generates the load, waits for the drain and returns the measurements. If ctx ends after the
// load has started, it returns what was measured so far, marked as interrupted.
func Run(ctx context.Context, options Options) (*Measurements, error) {
	if err := options.Validate(); err != nil {
		return nil, ir.AsError(err, ir.CodeInvalidArgument)
	}
	senders, err := openSenders(&options)
	defer senders.closeClients()
	if err != nil {
		return nil, err
	}
	networkClient := senders[""].Client
	current := networkClient.RefreshRegistry(ctx)
	r := &run{
		options: &options, id: rand.Uint64(), client: networkClient, routes: newRouteTable(current),
		senders: senders, result: newMeasurements(current.Network()),
	}
	isNeeded, err := r.loadWorkload()
	if err != nil {
		return nil, err
	}
	if options.OwnsRuntime && options.Trace == nil {
		defer configureRuntime(r.equivalentRate)()
	}
	r.follower = live.NewFollower(networkClient, options.Directory, audit.Config{
		IncludesStream: func(stream ir.Stream) bool { return options.Shard.hasLedger(stream.Source) },
		ClockTolerance: ir.Duration(options.ClockTolerance.Milliseconds()),
	})
	defer r.follower.Stop()
	r.tracker = newTracker(r.follower.Auditor, options.Shard, options.ClockTolerance)
	r.follower.OnBlock = r.tracker.recordBlock
	inboxes, err := r.followLedgers(ctx, isNeeded)
	if err != nil {
		return nil, err
	}
	if !options.NoHistory {
		header := history.Header{Network: current.Network(), Sender: networkClient.Name(), Producer: r.id, Start: toLedgerTime(time.Now())}
		writer, err := history.Create(options.Directory, header, history.DefaultLimit)
		if err != nil {
			return nil, fmt.Errorf("cannot create the history; --no-history runs without one: %w", err)
		}
		r.tracker.recorders = append(r.tracker.recorders, writer)
		defer func() {
			r.follower.Stop()
			if err := writer.Close(); err != nil {
				r.logf("The history is incomplete: %v", err)
			}
		}()
	}
	collector, err := r.startCollector(isNeeded)
	if err != nil {
		return nil, err
	}
	err = r.measure(ctx, inboxes)
	spans := collector.Stop()
	if err != nil {
		return nil, err
	}
	r.finish(ctx)
	r.result.Messages = newMessageLog(networkClient.Registry(), r.routes.routes, r.tracker, spans)
	r.result.Stages = r.result.Messages.ComputeStages(func(m *Message) bool { return m.ScheduledAt >= options.Warmup })
	return r.result, nil
}

func (r *run) startCollector(isNeeded func(ir.LedgerID) bool) (*breakdown.Collector, error) {
	secrets, err := r.options.Directory.LoadClient(r.options.Client)
	if err != nil {
		return nil, err
	}
	var ledgers []ir.LedgerID
	for _, ledger := range r.routes.registry.Records().Ledgers {
		if isNeeded(ledger.ID) {
			ledgers = append(ledgers, ledger.ID)
		}
	}
	return breakdown.StartCollector(r.routes.registry, ledgers, secrets.Credentials.ClientConfig), nil
}

func (r *run) logf(format string, arguments ...any) {
	if r.options.Logf != nil {
		r.logMutex.Lock()
		defer r.logMutex.Unlock()
		r.options.Logf(format, arguments...)
	}
}

// waitFor sleeps for duration and reports whether ctx is still live.
func waitFor(ctx context.Context, duration time.Duration) bool {
	timer := time.NewTimer(duration)
	defer timer.Stop()
	select {
	case <-ctx.Done():
	case <-timer.C:
	}
	return ctx.Err() == nil
}

// loadWorkload sets the workload and returns which ledgers' logs the audit needs.
func (r *run) loadWorkload() (isNeeded func(ir.LedgerID) bool, err error) {
	includesAll := func(ir.LedgerID) bool { return true }
	if r.options.Trace != nil {
		r.workload = newTraceWorkload(r.options, r.routes)
		return includesAll, nil
	}
	if r.options.Workload != "" {
		load, err := GenerateLoad(r.routes.registry, r.options.Workload, r.options.Seed)
		if err != nil {
			return nil, err
		}
		load.Rate, load.Duration = r.options.Rate, r.options.Duration
		r.options.Loads = []Load{load}
	}
	if r.options.Loads != nil {
		for _, load := range r.options.Loads {
			r.equivalentRate += load.getEquivalentRate()
		}
		r.workload, err = newMergedWorkload(r.options, r.routes, r.id)
		return includesAll, err
	}
	var flows []flow
	if r.options.Flows != nil {
		flows, err = parseFlows(r.options.Flows, r.routes)
	} else {
		flows, err = getDefaultFlows(r.routes, r.options.Seed)
	}
	if err != nil {
		return nil, err
	}
	poisson := newPoissonWorkload(r.options, flows, r.id)
	r.workload, r.equivalentRate = poisson, getEquivalentRate(poisson.rate, *cmp.Or(r.options.PayloadBytes, new(0)))
	if r.options.Shard.Count <= 1 {
		return includesAll, nil
	}
	onPath := map[ir.LedgerID]bool{}
	for _, f := range poisson.flows {
		for _, hop := range f.route.hops {
			onPath[hop.From.ID], onPath[hop.To.ID] = true, true
		}
	}
	// The few other ledgers cost little, and let the audit follow a retry over any path.
	if 2*len(onPath) >= len(r.routes.registry.Records().Ledgers) {
		return includesAll, nil
	}
	return func(ledger ir.LedgerID) bool { return onPath[ledger] || r.options.Shard.hasLedger(ledger) }, nil
}

// followLedgers starts following the needed ledgers at the ends of their logs. It returns the names
// of the ledgers whose inbox this shard commits.
func (r *run) followLedgers(ctx context.Context, isNeeded func(ir.LedgerID) bool) (inboxes []string, err error) {
	group, ctx := errgroup.WithContext(ctx)
	follow := func(ledger *registry.Ledger) error {
		// The first request opens the connection, and the second measures the round trip.
		if _, err := r.readInbox(ctx, ledger.Name, 0, 1); err != nil {
			return err
		}
		requestedAt := time.Now()
		bounds, err := r.client.GetLogBounds(ctx, ledger.Name, client.LogEvents)
		if err != nil {
			return err
		}
		r.follower.Mutex.Lock()
		defer r.follower.Mutex.Unlock()
		r.result.RoundTrip.recordValue(float64(time.Since(requestedAt).Microseconds()))
		r.follower.Auditor.StartLog(ledger.ID, bounds.Next-1, toLedgerTime(time.Now()))
		r.follower.FollowLog(ledger, bounds.Next-1)
		if !r.options.NoCommitInbox && r.options.Shard.hasLedger(ledger.ID) {
			inboxes = append(inboxes, ledger.Name)
		}
		return nil
	}
	ledgers := r.routes.registry.Records().Ledgers
	for _, ledger := range ledgers {
		if !isNeeded(ledger.ID) {
			r.follower.Auditor.SkipLog(ledger.ID)
		}
	}
	for _, ledger := range ledgers {
		if isNeeded(ledger.ID) {
			group.Go(func() error {
				if err := follow(&ledger); err != nil {
					return fmt.Errorf("cannot read ledger %s, which the audit needs; `hopgate up` starts it: %w", ledger.Name, err)
				}
				return nil
			})
		}
	}
	err = group.Wait()
	return inboxes, err
}

// measure runs the load and the drain while it samples resources and commits inboxes.
func (r *run) measure(ctx context.Context, inboxes []string) error {
	monitor := startResourceMonitor(r.options.Directory, r.routes.registry)
	r.follower.Mutex.Lock()
	// The load starts on a whole second, so that the timelines of shards line up.
	now := time.Now()
	r.tracker.start = now.Add(now.Add(1100 * time.Millisecond).Truncate(time.Second).Sub(now))
	r.follower.Mutex.Unlock()

	if r.options.OnStart != nil {
		r.options.OnStart(r.tracker.start)
	}
	background, stopBackground := context.WithCancel(ctx)
	var running sync.WaitGroup
	for index, name := range inboxes {
		running.Go(func() {
			r.commitInbox(background, name, commitInterval+commitInterval*time.Duration(index)/time.Duration(len(inboxes)))
		})
	}
	loadEnded := make(chan struct{})
	running.Go(func() { r.monitorRun(background, monitor, loadEnded) })

	err := r.generateLoad(ctx)
	r.result.LoadSeconds = max(time.Since(r.tracker.start).Seconds(), 0)
	close(loadEnded)
	if err == nil {
		r.waitForDrain(ctx)
	}
	r.result.Seconds = max(time.Since(r.tracker.start).Seconds(), 0)
	stopBackground()
	r.senders.abortProducers()
	running.Wait()
	monitor.fillMeasurements(r.result)
	return err
}

// monitorRun samples resources and logs progress until ctx ends.
func (r *run) monitorRun(ctx context.Context, monitor *resourceMonitor, loadEnded <-chan struct{}) {
	samples := time.NewTicker(sampleInterval)
	progress := time.NewTicker(progressInterval)
	warmup := time.NewTimer(time.Until(r.tracker.start.Add(r.options.Warmup)))
	defer warmup.Stop()
	defer samples.Stop()
	defer progress.Stop()
	for phase := "load"; loadEnded != nil || ctx.Err() == nil; {
		var done <-chan struct{}
		if loadEnded == nil {
			done = ctx.Done()
		}
		select {
		case <-done:
		case <-warmup.C:
			monitor.markWarmupEnd()
		case <-loadEnded:
			warmup.Stop()
			monitor.markLoadEnd()
			phase, loadEnded = "drain", nil
		case <-samples.C:
			monitor.takeSample()
		case <-progress.C:
			r.follower.Mutex.Lock()
			unfinished := r.tracker.countUnfinished()
			counts := r.tracker.counts
			_, unsettled := r.follower.Auditor.CountOutstanding()
			r.follower.Mutex.Unlock()
			r.logf("%5.0f s %-5s sent %d, executed %d, failed %d, refused %d, in flight %d, unsettled %d",
				time.Since(r.tracker.start).Seconds(), phase, r.tracker.sent.Load(), counts.Executed, counts.Failed, counts.Refused, unfinished, unsettled)
		}
	}
}

func (r *run) waitForDrain(ctx context.Context) {
	// An acknowledgement takes the reverse path, with the same floor.
	floors := 2 * r.routes.getMaxFloor(r.client.Registry())
	if r.options.NoWaitSettled {
		floors /= 2
	}
	timeout := cmp.Or(r.options.DrainTimeout, floors+drainMargin)
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for !r.isDrained() {
		if !waitFor(ctx, pollInterval) {
			r.logf("The drain stopped with messages outstanding; --drain-timeout was %v.", timeout)
			return
		}
	}
}

func (r *run) isDrained() bool {
	r.follower.Mutex.Lock()
	defer r.follower.Mutex.Unlock()
	unfinished := r.tracker.countUnfinished()
	_, unsettled := r.follower.Auditor.CountOutstanding()
	return unfinished == r.tracker.counts.UnknownFate && (unsettled == 0 || r.options.NoWaitSettled)
}

// finish completes the audit and the measurements.
func (r *run) finish(ctx context.Context) {
	result, expectation := r.result, audit.ExpectSettled
	result.Interrupted = ctx.Err() != nil
	if result.Interrupted || r.tracker.sent.Load() == 0 {
		expectation = audit.ExpectNothing
	} else if r.options.NoWaitSettled {
		expectation = audit.ExpectDecided
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), finishTimeout)
	defer cancel()
	r.follower.Mutex.Lock()
	r.tracker.recordQueuedResults()
	r.follower.Mutex.Unlock()
	result.Audit = r.follower.Finish(ctx, expectation)
	r.tracker.finishSamples()
	result.Shards, result.WarmupSeconds = []string{r.options.Shard.String()}, r.options.Warmup.Seconds()
	result.Counts = r.tracker.counts
	result.Evidence = r.tracker.evidence
	for _, link := range r.routes.registry.Records().Links {
		result.ChallengeWindow = max(result.ChallengeWindow, int64(link.ChallengeWindow))
	}
	faults, err := loadFaults(r.options.Directory, r.tracker.start, time.Now())
	if err != nil {
		r.logf("Some faults are not in the report: %v", err)
	}
	(&aggregator{
		start:   r.tracker.start,
		warmup:  r.options.Warmup,
		routes:  r.routes.routes,
		samples: r.tracker.samples,
	}).fillMeasurements(result, faults)
}
