package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"sync"
	"time"

	"github.com/fallowmere/hopgate/internal/bench"
	"github.com/fallowmere/hopgate/internal/bench/flowmix"
	"github.com/fallowmere/hopgate/internal/chaos"
	"github.com/fallowmere/hopgate/internal/netdir"
	"github.com/fallowmere/hopgate/internal/timeutil"
	"github.com/fallowmere/hopgate/internal/topology"
	"github.com/fallowmere/hopgate/registry"
)

const (
	referencePeakRate = 30_000
	defaultWindow     = 5 * time.Second
	// warmupMargin is added to the window, so that the slowest paths carry their load when the warm-up ends.
	warmupMargin = 10 * time.Second
	// Events that each replica retains. Under overload the audit falls further behind.
	defaultEventBytes, overloadEventBytes = 16_000_000, 256_000_000
	// Names of the clients besides the administrator.
	lightClient, heavyClient = "light", "heavy"
)

// run is one run of a scenario, on its own network. Its methods abort the run after an error.
type run struct {
	options
	ctx  context.Context
	name string

	// fixedTopology, if set, replaces the reference or generated topology, and fixedFlows its flows.
	fixedTopology *topology.Topology
	fixedFlows    []topology.Flow
	// editTopology, if set, changes the topology of each network.
	editTopology  func(*topology.Topology, []topology.Flow)
	eventBytes    int
	workDirectory string
	directory     netdir.Directory
	registry      *registry.Registry
	injector      *chaos.Injector
	// flows are the topology's own.
	flows []flowmix.Flow

	// These describe the last load.
	start    time.Time
	report   *bench.Report
	messages *bench.MessageLog

	figures []figure
}

// abortion is the panic value with which checkError ends a run.
type abortion struct{ err error }

func checkError(err error) {
	if err != nil {
		panic(abortion{err})
	}
}

func requireValue[T any](value T, err error) T {
	checkError(err)
	return value
}

func catchAbortion(action func()) (err error) {
	defer func() {
		switch value := recover().(type) {
		case nil:
		case abortion:
			err = value.err
		default:
			panic(value)
		}
	}()
	action()
	return nil
}

// execute runs scenario and deletes its network.
func (r *run) execute(scenario func(*run)) (err error) {
	defer func() { err = errors.Join(err, catchAbortion(r.deleteNetwork)) }()
	return catchAbortion(func() {
		checkError(r.ctx.Err())
		scenario(r)
	})
}

func (r *run) runCommand(arguments ...string) {
	command := exec.Command(r.executable, append([]string{"--dir", string(r.directory)}, arguments...)...)
	if output, err := command.CombinedOutput(); err != nil {
		checkError(fmt.Errorf("%s: %w: %s", command, err, output))
	}
}

// startNetwork replaces the run's network with a new one.
func (r *run) startNetwork() {
	r.deleteNetwork()
	setDefault(&r.window, defaultWindow)
	setDefault(&r.eventBytes, defaultEventBytes)
	setDefault(&r.warmup, r.window+warmupMargin)
	described, flows := requireValue(topology.GetPreset("fallowmere")), []topology.Flow(nil)
	if r.ledgerCount > 0 {
		described, flows = generateTopology(r.ledgerCount, r.seed)
	}
	if r.fixedTopology != nil {
		described, flows = r.fixedTopology, r.fixedFlows
	}
	if r.editTopology != nil {
		r.editTopology(described, flows)
	}
	described.Clients = []topology.Client{{Name: lightClient}, {Name: heavyClient}}
	r.workDirectory = requireValue(os.MkdirTemp("", "hopgate-scenario-"))
	r.directory = netdir.Directory(filepath.Join(r.workDirectory, "network"))
	path := filepath.Join(r.workDirectory, "topology.json")
	checkError(os.WriteFile(path, requireValue(json.Marshal(described)), 0o600))
	// The replicas share one disk, so each keeps less history than the default. It writes the same bytes.
	r.runCommand("up", "--topology", path, "--base-port", strconv.Itoa(r.basePort),
		"--challenge-window", r.window.String(), "--history-bytes", "8000000", "--event-bytes", strconv.Itoa(r.eventBytes))
	r.registry = requireValue(r.directory.LoadRegistry())
	r.flows = requireValue(bench.ResolveFlows(r.registry, flows))
	r.injector = requireValue(chaos.Open(r.directory, chaos.Options{Executable: r.executable}))
}

func (r *run) deleteNetwork() {
	if r.injector != nil {
		r.injector.Close()
	}
	if r.workDirectory != "" && r.directory.HasNetwork() {
		r.runCommand("down")
	}
	checkError(os.RemoveAll(r.workDirectory))
	r.injector, r.workDirectory = nil, ""
}

// traffic is what runTraffic sends and does.
type traffic struct {
	loads []bench.Load
	// countsRefusals is bench.Options.RefuseWhenOverloaded.
	countsRefusals bool
	// allowsExpiry leaves the failed messages to the caller's figures.
	allowsExpiry bool
	// disturb, if set, is called at the end of the warm-up.
	disturb func()
}

// runTraffic sends the loads, waits for their drain and adds the audit's figures.
func (r *run) runTraffic(t traffic) {
	r.sendTraffic(t)
	r.addFigure("Violations and duplicate forwards", float64(r.report.Violations), atMost, 0)
	r.figures[len(r.figures)-1].cause = fmt.Sprint(r.report.Audit.ViolationsByRule)
	r.addFigure("Unverifiable messages and gaps",
		float64(r.report.Audit.Unverifiable+r.report.Audit.GapCount), atMost, 0)
	if t.allowsExpiry {
		r.addFigure("Unfinished messages", float64(r.report.Unfinished), atMost, 0)
	} else {
		r.addFigure("Failed and unfinished messages", float64(r.report.Failed+r.report.Unfinished), atMost, 0)
	}
	for _, machine := range r.report.Machines {
		fmt.Printf("%s: sent %d, refused %d, %d retries; %.1f cores, generator %.1f; "+
			"idle %.0f%%, I/O wait %.0f%%, stolen %.0f%%; largest RSS %d MiB\n",
			r.name, r.report.Sent, r.report.Refused, r.report.Retries, r.report.LoadCores, r.report.Generator.Cores,
			machine.Idle, machine.IOWait, machine.Stolen, r.report.PeakRSS>>20)
	}
	if r.reportDirectory != "" {
		path := filepath.Join(r.reportDirectory, fmt.Sprintf("%s-%d.json", r.name, r.seed))
		checkError(os.WriteFile(path, requireValue(json.Marshal(r.report)), 0o644))
	}
}

func (r *run) sendTraffic(t traffic) {
	options := bench.Options{
		Directory: r.directory, Loads: t.loads, Seed: r.seed, Warmup: r.warmup, DrainTimeout: r.drainTimeout,
		NoWaitSettled: true, NoHistory: true, RefuseWhenOverloaded: t.countsRefusals, OwnsRuntime: true,
	}
	for _, load := range t.loads {
		options.Duration = max(options.Duration, load.Start+load.Duration)
	}
	if r.isVerbose {
		options.Logf = func(format string, arguments ...any) { fmt.Fprintf(os.Stderr, format+"\n", arguments...) }
	}
	ctx, cancel := context.WithCancelCause(r.ctx)
	defer cancel(nil)
	var disturbing sync.WaitGroup
	options.OnStart = func(start time.Time) {
		if r.start = start; t.disturb == nil {
			return
		}
		disturbing.Go(func() {
			if err := catchAbortion(func() { r.sleepUntil(r.warmup); t.disturb() }); err != nil {
				cancel(err)
			}
		})
	}
	measurements, err := bench.Run(ctx, options)
	disturbing.Wait()
	checkError(errors.Join(err, context.Cause(ctx)))
	r.report, r.messages = measurements.BuildReport(), measurements.Messages
	if r.isVerbose {
		fmt.Println(r.report.FormatText())
	}
}

// sleepUntil sleeps until offset after the start of the load, or until an interrupt.
func (r *run) sleepUntil(offset time.Duration) {
	timeutil.Sleep(r.ctx, time.Until(r.start.Add(offset)))
}

// newLoad returns a load that lasts for the whole run.
func (r *run) newLoad(flows []flowmix.Flow, rate float64) bench.Load {
	return bench.Load{Flows: flows, Rate: rate, Duration: r.warmup + r.duration + r.recovery}
}

func (r *run) addFigure(name string, value float64, kind bound, target float64) {
	r.figures = append(r.figures, figure{name: name, value: value, bound: kind, target: target})
}

// explainFigure gives the last figure, if it is a miss, the stages of the selected messages as its cause.
func (r *run) explainFigure(isSelected filter) {
	if last := &r.figures[len(r.figures)-1]; last.isMissed() {
		totals := r.messages.ComputeStages(isSelected)
		last.cause = formatCause(totals.BuildReport().Slowest)
	}
}

// checkOverhead adds the p99 overhead of the selected messages.
func (r *run) checkOverhead(description string, limit time.Duration, isSelected filter) {
	p99 := computeP99(r.messages.SelectMessages(isSelected))
	r.addFigure("p99 of "+description+", ms", p99, atMost, toMilliseconds(limit))
	r.explainFigure(isSelected)
	if last := &r.figures[len(r.figures)-1]; last.isMissed() {
		p99s := computeP99ByInterval(r.messages.SelectMessages(isSelected), time.Second)
		last.cause += "; in the seconds " + formatSlowSeconds(p99s, last.target)
	}
}
