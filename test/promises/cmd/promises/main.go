// Command promises puts load on a running network, checks what it observes against
// docs/reference/promises.md, and prints a JSON report. It exits 1 unless the verdict is clean.
package main

import (
	"cmp"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"time"

	"github.com/fallowmere/hopgate/test/promises"
)

func main() {
	var options promises.Options
	flag.StringVar(&options.Directory, "dir", cmp.Or(os.Getenv("HOPGATE_DIR"), ".hopgate"), "network directory or client bundle")
	flag.StringVar(&options.Client, "client", cmp.Or(os.Getenv("HOPGATE_CLIENT"), "admin"), "client whose keys to use")
	flag.StringVar(&options.FlowsPath, "flows", "", "CSV file of flows; by default all pairs have equal weights")
	flag.Float64Var(&options.Rate, "rate", 1000, "messages per second")
	flag.Float64Var(&options.KeyedRate, "keyed-rate", 200, "further messages per second in batches with idempotency keys, which two clients send")
	flag.Float64Var(&options.ProbeRate, "probe-rate", 40, "messages per second that are followed by status and proof")
	flag.Float64Var(&options.EntryReadRate, "entry-read-rate", 100, "inbox entries per second whose status and proof are read as soon as they arrive")
	flag.DurationVar(&options.Duration, "duration", 30*time.Second, "length of the load")
	flag.DurationVar(&options.DrainTimeout, "drain-timeout", 0, "longest wait after the load; by default twice the largest floor plus 2 minutes")
	flag.DurationVar(&options.StallTimeout, "stall-timeout", 2*time.Minute, "StallTimeout of the producers")
	flag.Uint64Var(&options.Seed, "seed", 1, "seed of the load")
	clockTolerance := flag.Duration("clock-tolerance", 50*time.Millisecond, "greatest difference between the clocks of two machines")
	flag.Parse()
	if flag.NArg() > 0 {
		fmt.Fprintf(os.Stderr, "promises: unexpected argument %q\n", flag.Arg(0))
		os.Exit(2)
	}
	if err := checkNetwork(options, *clockTolerance); err != nil {
		fmt.Fprintln(os.Stderr, "promises:", err)
		os.Exit(1)
	}
}

func checkNetwork(options promises.Options, clockTolerance time.Duration) error {
	record, err := promises.Run(context.Background(), options)
	if err != nil {
		return err
	}
	report := promises.Check(record, clockTolerance)
	encoder := json.NewEncoder(os.Stdout)
	encoder.SetIndent("", "  ")
	if err := encoder.Encode(report); err != nil || report.Verdict == "clean" {
		return err
	}
	return fmt.Errorf("the verdict is %s", report.Verdict)
}
