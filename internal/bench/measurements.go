package bench

import (
	"cmp"
	"encoding/json"
	"slices"

	"github.com/fallowmere/hopgate/internal/audit"
	"github.com/fallowmere/hopgate/internal/breakdown"
	"github.com/fallowmere/hopgate/ir"
)

const measurementsVersion = 1

// Counts are the fates of the sent messages. Sent is Executed + Failed + Refused + Unfinished.
type Counts struct {
	Sent       uint64 `json:"sent"`
	Executed   uint64 `json:"executed"`
	Failed     uint64 `json:"failed"`
	Refused    uint64 `json:"refused"`
	Unfinished uint64 `json:"unfinished"`
	// ApplicationErrors is a part of Executed, and UnknownFate a part of Unfinished.
	ApplicationErrors uint64             `json:"application_errors"`
	UnknownFate       uint64             `json:"unknown_fate"`
	RefusedByCode     map[ir.Code]uint64 `json:"refused_by_code,omitempty"`
	FailedByReason    map[string]uint64  `json:"failed_by_reason,omitempty"`
}

func (c *Counts) add(other Counts) {
	c.Sent += other.Sent
	c.Executed += other.Executed
	c.Failed += other.Failed
	c.Refused += other.Refused
	c.Unfinished += other.Unfinished
	c.ApplicationErrors += other.ApplicationErrors
	c.UnknownFate += other.UnknownFate
	for code, count := range other.RefusedByCode {
		c.RefusedByCode[code] += count
	}
	for reason, count := range other.FailedByReason {
		c.FailedByReason[reason] += count
	}
}

type evidenceTotal struct {
	Messages uint64 `json:"messages"`
	Bytes    uint64 `json:"bytes"`
}

func (e *evidenceTotal) add(other evidenceTotal) {
	e.Messages += other.Messages
	e.Bytes += other.Bytes
}

// distribution is the overhead and the absolute latency of a group of messages.
type distribution struct {
	Overhead histogram `json:"overhead"`
	Latency  histogram `json:"latency"`
}

// second describes the messages that were scheduled in one second, and counts those that ended in it.
type second struct {
	Overhead histogram `json:"overhead"`
	Ended    int64     `json:"ended"`
	Refused  int64     `json:"refused"`
}

type faultMeasurement struct {
	Fault      Fault     `json:"fault"`
	Affected   histogram `json:"affected"`
	Unaffected histogram `json:"unaffected"`
}

// Measurements are the mergeable results of one or more load generators.
type Measurements struct {
	Version int      `json:"version"`
	Network ir.Hash  `json:"network"`
	Shards  []string `json:"shards"`
	// Seconds is the length of the run with its drain.
	Seconds         float64 `json:"seconds"`
	LoadSeconds     float64 `json:"load_seconds"`
	WarmupSeconds   float64 `json:"warmup_seconds"`
	Interrupted     bool    `json:"interrupted"`
	ChallengeWindow int64   `json:"challenge_window_ms"`

	Counts             Counts `json:"counts"`
	RefusedAfterWarmup int64  `json:"refused_after_warmup"`
	// Groups is keyed by the names that listGroups returns.
	Groups   map[string]distribution   `json:"groups"`
	Evidence [ir.MaxHops]evidenceTotal `json:"evidence"`
	// Timeline is keyed by Unix time.
	Timeline map[int64]second   `json:"timeline"`
	Faults   []faultMeasurement `json:"faults"`
	Stages   breakdown.Totals   `json:"stages"`
	// Messages is set only by Run.
	Messages *MessageLog `json:"-"`
	// Processes is keyed by process name, and Machines by host name.
	Processes map[string]processUsage `json:"processes"`
	Machines  map[string]Machine      `json:"machines"`

	GeneratorCPUSeconds     float64       `json:"generator_cpu_seconds"`
	GeneratorLoadCPUSeconds float64       `json:"generator_load_cpu_seconds"`
	GeneratorPeakRSS        int64         `json:"generator_peak_rss_bytes"`
	SchedulingLag           histogram     `json:"scheduling_lag"`
	RoundTrip               histogram     `json:"round_trip"`
	Audit                   *audit.Report `json:"audit"`
}

func newMeasurements(network ir.Hash) *Measurements {
	return &Measurements{
		Version:       measurementsVersion,
		Network:       network,
		Counts:        Counts{RefusedByCode: map[ir.Code]uint64{}, FailedByReason: map[string]uint64{}},
		Groups:        map[string]distribution{},
		Timeline:      map[int64]second{},
		Processes:     map[string]processUsage{},
		Machines:      map[string]Machine{},
		SchedulingLag: newHistogram(coarseDigits),
		RoundTrip:     newHistogram(coarseDigits),
		Audit:         &audit.Report{},
	}
}

// DecodeMeasurements decodes the JSON encoding of Measurements.
func DecodeMeasurements(encoded []byte) (*Measurements, error) {
	m := &Measurements{}
	if err := json.Unmarshal(encoded, m); err != nil || m.Version != measurementsVersion || m.Audit == nil {
		return nil, ir.Errorf(ir.CodeMalformed, "not a file of format version %d from `hopgate bench --measurements`", measurementsVersion)
	}
	return m, nil
}

// Merge combines the measurements of all shards of one run.
func Merge(parts []*Measurements) (*Measurements, error) {
	if len(parts) == 0 {
		return nil, ir.Errorf(ir.CodeInvalidArgument, "there are no measurements to merge")
	}
	total := newMeasurements(parts[0].Network)
	for _, part := range parts {
		if part.Network != total.Network {
			return nil, ir.Errorf(ir.CodeInvalidArgument, "the measurements are of different networks")
		}
		total.add(part)
	}
	for index := range total.Shards {
		if expected := (Shard{Index: index + 1, Count: len(total.Shards)}).String(); !slices.Contains(total.Shards, expected) {
			return nil, ir.Errorf(ir.CodeInvalidArgument, "the measurements are of the shards %q; give each shard of one run once", total.Shards)
		}
	}
	return total, nil
}

func (m *Measurements) add(other *Measurements) {
	m.Shards = append(m.Shards, other.Shards...)
	m.Seconds = max(m.Seconds, other.Seconds)
	m.LoadSeconds = max(m.LoadSeconds, other.LoadSeconds)
	m.WarmupSeconds = max(m.WarmupSeconds, other.WarmupSeconds)
	m.Interrupted = m.Interrupted || other.Interrupted
	m.ChallengeWindow = max(m.ChallengeWindow, other.ChallengeWindow)
	m.Counts.add(other.Counts)
	m.RefusedAfterWarmup += other.RefusedAfterWarmup
	m.Stages.Add(other.Stages)
	for name, part := range other.Groups {
		group := m.Groups[name]
		group.Overhead.add(part.Overhead)
		group.Latency.add(part.Latency)
		m.Groups[name] = group
	}
	for index, part := range other.Evidence {
		m.Evidence[index].add(part)
	}
	for unixTime, part := range other.Timeline {
		total := m.Timeline[unixTime]
		total.Overhead.add(part.Overhead)
		total.Ended += part.Ended
		total.Refused += part.Refused
		m.Timeline[unixTime] = total
	}
	for _, part := range other.Faults {
		index := slices.IndexFunc(m.Faults, func(known faultMeasurement) bool { return known.Fault.isSame(part.Fault) })
		if index < 0 {
			index = len(m.Faults)
			m.Faults = append(m.Faults, faultMeasurement{Fault: part.Fault})
		}
		m.Faults[index].Affected.add(part.Affected)
		m.Faults[index].Unaffected.add(part.Unaffected)
	}
	// Shards on one machine measure the same processes. The one that ran longest has seen the most.
	for name, part := range other.Processes {
		m.Processes[name] = slices.MaxFunc([]processUsage{part, m.Processes[name]}, func(a, b processUsage) int {
			return cmp.Compare(a.CPUSeconds, b.CPUSeconds)
		})
	}
	for name, part := range other.Machines {
		if part.NetworkBytes >= m.Machines[name].NetworkBytes {
			m.Machines[name] = part
		}
	}
	m.GeneratorCPUSeconds += other.GeneratorCPUSeconds
	m.GeneratorLoadCPUSeconds += other.GeneratorLoadCPUSeconds
	m.GeneratorPeakRSS = max(m.GeneratorPeakRSS, other.GeneratorPeakRSS)
	m.SchedulingLag.add(other.SchedulingLag)
	m.RoundTrip.add(other.RoundTrip)
	m.Audit.Merge(other.Audit)
}
