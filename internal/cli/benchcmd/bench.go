// Package benchcmd has the commands bench and audit.
package benchcmd

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/fallowmere/hopgate/internal/bench"
	"github.com/fallowmere/hopgate/internal/cli/command"
)

const clockToleranceUsage = "how far a client's clock may be behind the ledgers' before an early answer is a violation"

// NewCommands returns the commands of this package.
func NewCommands(c *command.Context) []*cobra.Command {
	return []*cobra.Command{newBenchCommand(c), newAuditCommand(c)}
}

func newBenchCommand(c *command.Context) *cobra.Command {
	var options bench.Options
	var flowsPath, tracePath, shard, measurementsPath string
	var payloadBytes, senderCount int
	benchCommand := &cobra.Command{
		Use:   "bench ([--flows FILE | --workload NAME] --rate N --duration D | --trace FILE)",
		Short: "Generate open-loop load, audit it and report overhead and cost",
		Long: "Generate open-loop load, audit it and report overhead and cost. Exits 1 on a violation.\n\n" +
			"The load goes to the inbox application, and bench commits the inboxes as it runs, up to the\n" +
			"first entry that no load generator sent.",
		Args: cobra.NoArgs,
	}
	flags := benchCommand.Flags()
	flags.StringVar(&flowsPath, "flows", "", "CSV of source, destination, weight and ordered (default: the reference flows on the reference network, else all pairs)")
	flags.StringVar(&options.Workload, "workload", "", "generate the flows from --seed: "+strings.Join(bench.ListWorkloads(), ", "))
	flags.Float64Var(&options.Rate, "rate", 100, "messages per second, of all shards together")
	flags.DurationVar(&options.Duration, "duration", 10*time.Second, "length of the load")
	flags.StringVar(&tracePath, "trace", "", "JSON Lines trace to replay; - is stdin")
	flags.Uint64Var(&options.Seed, "seed", 1, "seed of the arrival times, pairs, channels and payload sizes")
	flags.IntVar(&payloadBytes, "payload-bytes", 0, "size of every payload (default: the reference mix)")
	flags.DurationVar(&options.Timeout, "timeout", 0, "timeout of each message (default 24h)")
	flags.DurationVar(&options.Warmup, "warmup", 0, "start of the load that the latency figures exclude")
	flags.DurationVar(&options.DrainTimeout, "drain-timeout", 0, "longest wait after the load (default: twice the largest floor plus 90s)")
	flags.BoolVar(&options.NoWaitSettled, "no-wait-settled", false, "stop when all messages are decided rather than acknowledged")
	flags.BoolVar(&options.NoHistory, "no-history", false, "record no client history for later audits")
	flags.BoolVar(&options.NoCommitInbox, "no-commit-inbox", false, "leave the messages in the inboxes")
	flags.BoolVar(&options.RefuseWhenOverloaded, "refuse-when-overloaded", false, "do not buffer sends while their source is overloaded")
	flags.StringVar(&shard, "shard", "1/1", "i/n: send from, and audit, part i of n of the sources")
	flags.IntVar(&senderCount, "sending-shards", 0, "only this many shards send; the others measure their machines")
	flags.StringVar(&measurementsPath, "measurements", "", "also write the histograms to this file, for bench merge")
	flags.DurationVar(&options.ClockTolerance, "clock-tolerance", 0, clockToleranceUsage)
	for _, name := range []string{"flows", "rate", "duration", "seed", "payload-bytes"} {
		benchCommand.MarkFlagsMutuallyExclusive("trace", name)
	}
	for _, name := range []string{"trace", "flows", "payload-bytes"} {
		benchCommand.MarkFlagsMutuallyExclusive("workload", name)
	}
	benchCommand.RunE = func(running *cobra.Command, _ []string) (err error) {
		options.Directory = c.Directory
		options.Client = c.Client
		options.Logf = c.Logf
		if flags.Changed("payload-bytes") {
			options.PayloadBytes = &payloadBytes
		}
		if options.Shard, err = bench.ParseShard(shard); err != nil {
			return command.UsageErrorf("%v", err)
		}
		options.Shard.SenderCount, options.OwnsRuntime = senderCount, true
		for input, path := range map[*io.Reader]string{&options.Flows: flowsPath, &options.Trace: tracePath} {
			if path != "" {
				file, err := c.OpenInput(path)
				if err != nil {
					return err
				}
				defer file.Close()
				*input = file
			}
		}
		if err := options.Validate(); err != nil {
			return command.UsageErrorf("%v", err)
		}
		measurements, err := bench.Run(running.Context(), options)
		if err != nil {
			return err
		}
		// The report is printed even if the file cannot be written.
		if err := writeMeasurements(measurementsPath, measurements); err != nil {
			c.Logf("hopgate: %v", err)
			return errors.Join(printReport(c, measurements), command.ErrReported)
		}
		return printReport(c, measurements)
	}
	benchCommand.AddCommand(newMergeCommand(c))
	return benchCommand
}

func writeMeasurements(path string, measurements *bench.Measurements) error {
	if path == "" {
		return nil
	}
	encoded, err := json.Marshal(measurements)
	if err != nil {
		return err
	}
	return os.WriteFile(path, encoded, 0o644)
}

func printReport(c *command.Context, measurements *bench.Measurements) error {
	report := measurements.BuildReport()
	if err := c.Print(report, "%s", strings.TrimSpace(report.FormatText())); err != nil {
		return err
	}
	if report.Interrupted {
		return errors.New("the run was interrupted")
	}
	return checkReport(report.Audit, report.Audit.GapCount > 0)
}

// maxMeasurementsSize bounds the --measurements file of one shard.
const maxMeasurementsSize = 256 << 20

func newMergeCommand(c *command.Context) *cobra.Command {
	return &cobra.Command{
		Use:   "merge FILE...",
		Short: "Print one report from the --measurements files of all shards",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(_ *cobra.Command, paths []string) error {
			var parts []*bench.Measurements
			for _, path := range paths {
				encoded, err := c.ReadInput(path, maxMeasurementsSize)
				if err != nil {
					return err
				}
				part, err := bench.DecodeMeasurements(encoded)
				if err != nil {
					return fmt.Errorf("%s: %w", path, err)
				}
				parts = append(parts, part)
			}
			merged, err := bench.Merge(parts)
			if err != nil {
				return err
			}
			return printReport(c, merged)
		},
	}
}
