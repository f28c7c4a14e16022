package bench

import (
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/fallowmere/hopgate/internal/netdir"
	"github.com/fallowmere/hopgate/ir"
)

// Limits of Options.
const (
	MaxDuration = 7 * 24 * time.Hour
	MaxRate     = 10_000_000
)

// Options describe a run.
type Options struct {
	Directory netdir.Directory
	// Client names the client that sends. Only an administrator can commit inboxes.
	Client string
	// Trace, if set, is the load, and Flows, Rate, Duration, Seed and PayloadBytes are ignored.
	Trace io.Reader
	// Flows is a flows CSV, or nil for the default flows.
	Flows io.Reader
	// Workload, if set, is one of ListWorkloads, and replaces Flows.
	Workload string
	// Loads, if set, replaces Flows and Rate. It has at most 256 elements, which end within Duration.
	Loads []Load
	// Rate is the messages per second of all shards together.
	Rate     float64
	Duration time.Duration
	Seed     uint64
	// PayloadBytes, if set, replaces the reference payload mix.
	PayloadBytes *int
	// Timeout is each message's timeout; 0 is the ledger's default.
	Timeout time.Duration
	// Warmup is the start of the load that the latency distributions exclude.
	Warmup time.Duration
	// DrainTimeout bounds the wait after the load; 0 derives it from the largest floor.
	DrainTimeout time.Duration
	// NoWaitSettled ends the drain once all messages are decided rather than acknowledged.
	NoWaitSettled bool
	NoHistory     bool
	NoCommitInbox bool
	// RefuseWhenOverloaded counts a send as refused, instead of buffering it, while its source refuses for load.
	RefuseWhenOverloaded bool
	Shard                Shard
	ClockTolerance       time.Duration
	// OnStart, if set, gets the time at which the load is going to start.
	OnStart func(start time.Time)
	// OwnsRuntime lets the run change the settings of the Go runtime. A trace, whose rate is unknown, does not.
	OwnsRuntime bool
	// Logf, if set, receives progress and warnings, one call at a time.
	Logf func(format string, arguments ...any)
}

// Validate checks the ranges of the options.
func (o *Options) Validate() error {
	switch {
	case o.Trace == nil && o.Loads == nil && !(o.Rate > 0 && o.Rate <= MaxRate):
		return fmt.Errorf("--rate is %v, expected above 0 and at most %d", o.Rate, MaxRate)
	case o.Trace == nil && (o.Duration <= 0 || o.Duration > MaxDuration):
		return fmt.Errorf("--duration is %v, expected above 0 and at most %v", o.Duration, MaxDuration)
	case o.Workload != "" && generatedWorkloads[o.Workload] == nil:
		return fmt.Errorf("--workload is %q, expected one of %s", o.Workload, strings.Join(ListWorkloads(), ", "))
	case o.Warmup < 0 || o.Trace == nil && o.Warmup >= o.Duration:
		return fmt.Errorf("--warmup is %v, expected at least 0 and less than --duration", o.Warmup)
	case o.PayloadBytes != nil && (*o.PayloadBytes < 0 || *o.PayloadBytes > ir.MaxPayloadSize):
		return fmt.Errorf("--payload-bytes is %d, expected 0 to %d", *o.PayloadBytes, ir.MaxPayloadSize)
	case o.Timeout < 0 || o.Timeout > ir.MaxTimeout.Std() || o.Timeout%time.Millisecond != 0:
		return fmt.Errorf("--timeout is %v, expected whole milliseconds from 0 to %v", o.Timeout, ir.MaxTimeout.Std())
	case o.DrainTimeout < 0 || o.DrainTimeout > MaxDuration:
		return fmt.Errorf("--drain-timeout is %v, expected 0 to %v", o.DrainTimeout, MaxDuration)
	case o.Shard.SenderCount < 0 || o.Shard.SenderCount > o.Shard.Count:
		return fmt.Errorf("--sending-shards is %d, expected 0 to the %d shards", o.Shard.SenderCount, o.Shard.Count)
	case o.ClockTolerance < 0:
		return fmt.Errorf("--clock-tolerance is %v, expected at least 0", o.ClockTolerance)
	}
	return nil
}
