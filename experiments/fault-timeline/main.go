// Command fault-timeline puts load on a running network while another tool injects faults, and writes what each
// interval cost. It serves networks on several machines, which test/scenarios cannot start.
// journal/measurements/faults-on-small-machines.md has the runs.
package main

import (
	"compress/gzip"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/internal/bench"
	"github.com/fallowmere/hopgate/internal/bench/flowmix"
	"github.com/fallowmere/hopgate/internal/netdir"
	"github.com/fallowmere/hopgate/registry"
)

const (
	// sampleStride is the number of timely messages per row of the CSV file.
	sampleStride  = 10
	stageInterval = 5 * time.Second
	channelCount  = 10_000
)

var (
	directory = flag.String("dir", ".hopgate", "network directory")
	prefix    = flag.String("output", "run", "prefix of the output files")
	rate      = flag.Float64("rate", 30_000, "messages per second")
	duration  = flag.Duration("duration", time.Minute, "length of the load")
	seed      = flag.Uint64("seed", 1, "seed of the load")
	hub       = flag.String("hub", "", "ledger that is going to fail, and from which nobody sends")
	hasTwin   = flag.Bool("twin", false, "use the flows of the scenarios with a twin of -hub")
	window    = flag.Duration("mixed-window", 0, "use the scenarios' mixed timeouts for this challenge window")
)

func requireValue[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func listLoads(current *registry.Registry) (loads []bench.Load) {
	flows := flowmix.SelectFlows(requireValue(bench.ResolveFlows(current, nil)), func(p flowmix.Path) bool {
		return p.GetSource() != *hub && (!*hasTwin || p.GetDestination() != *hub)
	})
	if *hasTwin {
		flows = flowmix.WithShare(flows, 2.0/3, func(p flowmix.Path) bool {
			return p.HasIntermediate(*hub) || p.HasIntermediate(*hub+"-twin")
		})
	}
	if *window == 0 {
		return []bench.Load{{Flows: flows, Rate: *rate, Duration: *duration}}
	}
	orderedCount := len(slices.DeleteFunc(slices.Clone(flows), func(f flowmix.Flow) bool { return !f.Ordered }))
	addLoad := func(flows []flowmix.Flow, share float64, slack time.Duration) {
		loads = append(loads, bench.Load{
			Flows: flows, Rate: share * *rate, Duration: *duration, Slack: slack, ChannelCount: uint16(channelCount/orderedCount + 1),
		})
	}
	addLoad(flows, 0.81, 0)
	addLoad(flows, 0.1, *window+time.Minute)
	for _, slack := range []time.Duration{10 * time.Second, 30 * time.Second, time.Minute} {
		addLoad(flowmix.WithOrder(flows, false), 0.03, slack)
	}
	return loads
}

// logLeaders prints each ledger's leader whenever it has changed.
func logLeaders(ctx context.Context, network *client.Client, ledger string, start time.Time) {
	for previous := ""; ctx.Err() == nil; time.Sleep(2 * time.Second) {
		call, cancel := context.WithTimeout(ctx, time.Second)
		statuses, _ := network.ListReplicas(call, ledger)
		cancel()
		for _, status := range statuses {
			if status.Err == nil && status.IsLeader && status.Name != previous {
				previous = status.Name
				fmt.Printf("leader %.0f %s\n", time.Since(start).Seconds(), status.Name)
			}
		}
	}
}

func formatPath(p flowmix.Path) string {
	return strings.Join(slices.Concat([]string{p.GetSource()}, p.ListIntermediates(), []string{p.GetDestination()}), " ")
}

// writeMessages writes every sampleStride-th executed message and all others. The last column is a row's weight.
func writeMessages(messages *bench.MessageLog, loads []bench.Load) error {
	file := requireValue(os.Create(*prefix + ".csv.gz"))
	writer, count := gzip.NewWriter(file), 0
	for m := range messages.SelectMessages(func(*bench.Message) bool { return true }) {
		weight := 1
		if m.Fate == bench.FateExecuted {
			if count, weight = count+1, sampleStride; count%sampleStride != 0 {
				continue
			}
		}
		fmt.Fprintf(writer, "%d,%d,%d,%d,%d,%d,%s,%s,%d\n", m.ScheduledAt.Milliseconds(), (m.FloorEnd - m.ScheduledAt).Milliseconds(),
			(m.EndedAt - m.FloorEnd).Milliseconds(), m.Fate, m.ChannelNumber, loads[m.LoadIndex].Slack.Milliseconds(),
			formatPath(m.Hops), formatPath(m.TakenHops), weight)
	}
	return errors.Join(writer.Close(), file.Close())
}

// printStages prints where the slowest messages waited, by the interval in which they were sent.
func printStages(messages *bench.MessageLog) {
	for start := time.Duration(0); start < *duration; start += stageInterval {
		totals := messages.ComputeStages(func(m *bench.Message) bool {
			isAffected := *hub != "" && !*hasTwin && (m.Hops.HasLedger(*hub) || m.TakenHops.HasLedger(*hub))
			return m.ScheduledAt.Truncate(stageInterval) == start && !isAffected && (*hub == "" || m.ChannelNumber == 0)
		})
		slowest := totals.BuildReport().Slowest
		fmt.Printf("stages %.0f %.0f:", start.Seconds(), slowest.Mean)
		for _, cause := range slowest.Causes[:min(len(slowest.Causes), 6)] {
			fmt.Printf(" %s %s %.0f;", cause.Stage, cause.Location, cause.Milliseconds)
		}
		fmt.Println()
	}
}

func main() {
	flag.Parse()
	current := requireValue(netdir.Directory(*directory).LoadRegistry())
	network := requireValue(client.Open(*directory, client.Options{}))
	loads := listLoads(current)
	ctx, cancel := context.WithCancel(context.Background())
	measurements := requireValue(bench.Run(ctx, bench.Options{
		Directory: netdir.Directory(*directory), Loads: loads, Duration: *duration, Seed: *seed, DrainTimeout: 100*time.Second + 2**window,
		NoWaitSettled: true, NoHistory: true, OwnsRuntime: true, ClockTolerance: 100 * time.Millisecond, Logf: log.Printf,
		OnStart: func(start time.Time) {
			fmt.Printf("start %.3f\n", float64(start.UnixMilli())/1000)
			for _, ledger := range current.Records().Ledgers {
				go logLeaders(ctx, network, ledger.Name, start)
			}
		},
	}))
	cancel()
	printStages(measurements.Messages)
	report := requireValue(json.Marshal(measurements.BuildReport()))
	if err := errors.Join(os.WriteFile(*prefix+".json", report, 0o644), writeMessages(measurements.Messages, loads)); err != nil {
		log.Fatal(err)
	}
	fmt.Println("done")
}
