// Command scenarios runs faults and unusual traffic on new networks on this machine, and compares the results with
// their targets. It exits 1 on a miss. docs/internals/scenarios.md describes the scenarios.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"maps"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"
)

// options are the flags. A zero rate, window or duration stands for the scenario's own.
type options struct {
	executable, reportDirectory string
	runCount, ledgerCount       int
	basePort, coreCount         int
	seed                        uint64
	peakRate, rate, capacity    float64
	diskRate, linkRate          int
	stateBytes                  int
	window, warmup              time.Duration
	duration, recovery          time.Duration
	drainTimeout                time.Duration
	isVerbose                   bool
}

var scenarios = map[string]func(*run){
	"reference":       runReference,
	"generated":       runGeneratedTopology,
	"four-hops":       newWorkloadScenario(1, workloadLimit),
	"through-hubs":    newWorkloadScenario(1, workloadLimit),
	"ordered-fan-out": newWorkloadScenario(1, workloadLimit),
	"large-payloads":  newWorkloadScenario(2.0/3, workloadLimit),
	"optimistic":      newWorkloadScenario(1, time.Second),
	"one-destination": newWorkloadScenario(1, workloadLimit),
	"burst":           runBurst,
	"burst-to-one":    runOneDestinationBurst,

	"transit-outage":     runTransitOutage,
	"destination-outage": runDestinationOutage,
	"link-outage":        runLinkOutage,
	"long-ledger-outage": withDuration(10*time.Minute, runDestinationOutage),
	"long-link-outage":   withDuration(10*time.Minute, runLinkOutage),
	"ordered-catch-up":   runOrderedCatchUp,
	"hub-outage":         func(r *run) { runHubOutage(r, killProcesses) },
	"hub-partition":      func(r *run) { runHubOutage(r, partitionProcesses) },
	"leader-kill":        func(r *run) { runLeaderFault(r, killProcesses) },
	"leader-pause":       func(r *run) { runLeaderFault(r, pauseProcesses) },
	"leader-partition":   func(r *run) { runLeaderFault(r, partitionProcesses) },
	"storm":              runStorm,

	"hub-failover":          runHubFailover,
	"deadlines-outage":      runOutageWithDeadlines,
	"deadlines-long-outage": withDuration(3*time.Minute, runOutageWithDeadlines),
	"hub-lossy":             func(r *run) { runDegradedHub(r, 0.5, 0) },
	"hub-limited":           func(r *run) { runDegradedHub(r, 0, int(1e6*r.peakRate/referencePeakRate)) },
	"leader-intermittent":   runIntermittentLeader,

	"replica-catch-up":          func(r *run) { runReplicaCatchUp(r, false) },
	"replica-catch-up-failover": func(r *run) { runReplicaCatchUp(r, true) },

	"overload-cpu":  runCPUOverload,
	"overload-disk": runDiskOverload,
	"overload-hub":  runHubOverload,
	"overload-step": runLoadStep,

	"neighbour-link":             runLinkNeighbour,
	"neighbour-rate-limit":       runRateLimitNeighbour,
	"neighbour-hub":              runHubNeighbour,
	"neighbour-bulk":             runBulkNeighbour,
	"neighbour-dead-destination": runDeadDestinationNeighbour,
	"neighbour-stalled-channels": runStalledChannelsNeighbour,
}

func withDuration(duration time.Duration, scenario func(*run)) func(*run) {
	return func(r *run) {
		setDefault(&r.duration, duration)
		scenario(r)
	}
}

func setDefault[T comparable](value *T, fallback T) {
	if *value == *new(T) {
		*value = fallback
	}
}

func parseFlags() (o options, names []string) {
	self, _ := os.Executable()
	flag.StringVar(&o.executable, "hopgate", filepath.Join(filepath.Dir(self), "hopgate"), "path of the hopgate binary")
	flag.StringVar(&o.reportDirectory, "reports", "", "directory for the JSON report of each run")
	flag.IntVar(&o.runCount, "runs", 3, "runs of each scenario; the worst value of each figure is reported")
	flag.Uint64Var(&o.seed, "seed", 1, "seed of the first run's topology, flows and arrivals; later runs count on")
	flag.IntVar(&o.ledgerCount, "ledgers", 0, "use a generated topology of this many ledgers, at least 6")
	flag.IntVar(&o.basePort, "base-port", 7000, "first port of the network")
	flag.Float64Var(&o.peakRate, "peak", referencePeakRate, "messages per second at peak; it scales the other rates")
	flag.Float64Var(&o.rate, "rate", 0, "messages per second of the main or the heavy load")
	flag.Float64Var(&o.capacity, "capacity", 0, "messages per second that the network can carry (default: measured)")
	flag.IntVar(&o.coreCount, "cores", 0, "cores of the processes whose CPU a scenario limits")
	flag.IntVar(&o.diskRate, "disk-rate", 0, "bytes per second that each replica can write in overload-disk")
	flag.IntVar(&o.linkRate, "link-rate", 0, "bytes per second that the wiped replica can receive in replica-catch-up")
	flag.IntVar(&o.stateBytes, "state-bytes", 0, "size of the ledger's state in replica-catch-up")
	flag.DurationVar(&o.window, "window", 0, "challenge window")
	flag.DurationVar(&o.warmup, "warmup", 0, "load before the measured phase")
	flag.DurationVar(&o.duration, "duration", 0, "length of the measured phase: the fault, overload or workload")
	flag.DurationVar(&o.recovery, "recovery", 0, "load after the fault or overload")
	flag.DurationVar(&o.drainTimeout, "drain-timeout", 0, "longest wait for the last messages, as in bench")
	flag.BoolVar(&o.isVerbose, "verbose", false, "print the progress and the report of bench")
	flag.Usage = func() {
		fmt.Fprintf(os.Stderr, "Usage: scenarios [FLAG...] SCENARIO...\n\nScenarios: %s\n\n",
			strings.Join(slices.Sorted(maps.Keys(scenarios)), ", "))
		flag.PrintDefaults()
	}
	flag.Parse()
	isUnknown := func(name string) bool { return scenarios[name] == nil }
	if flag.NArg() == 0 || slices.ContainsFunc(flag.Args(), isUnknown) || o.runCount < 1 || !(o.peakRate > 0) ||
		!(min(o.rate, o.capacity) >= 0) || min(o.window, o.warmup, o.duration, o.recovery) < 0 ||
		min(o.coreCount, o.diskRate, o.linkRate, o.stateBytes) < 0 || o.ledgerCount != 0 && o.ledgerCount < 6 {
		flag.Usage()
		os.Exit(2)
	}
	return o, flag.Args()
}

func main() {
	o, names := parseFlags()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	var err error
	for _, name := range names {
		if scenarioErr := runScenario(ctx, name, o); scenarioErr != nil {
			err = errors.Join(err, fmt.Errorf("%s: %w", name, scenarioErr))
		}
	}
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func runScenario(ctx context.Context, name string, o options) error {
	var worst []figure
	for range o.runCount {
		r := &run{options: o, ctx: ctx, name: name}
		if err := r.execute(scenarios[name]); err != nil {
			return err
		}
		printFigures(fmt.Sprintf("%s, seed %d", name, o.seed), r.figures)
		worst = mergeWorst(worst, r.figures)
		o.seed++
	}
	if o.runCount > 1 {
		printFigures(fmt.Sprintf("%s, worst of %d runs", name, o.runCount), worst)
	}
	if slices.ContainsFunc(worst, figure.isMissed) {
		return errors.New("a target was missed")
	}
	return nil
}
