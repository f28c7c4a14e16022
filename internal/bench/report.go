package bench

import (
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/fallowmere/hopgate/internal/audit"
	"github.com/fallowmere/hopgate/internal/breakdown"
)

// maxTextTimelineRows bounds the timeline in the text report, whose rows then span several seconds.
const maxTextTimelineRows = 30

// Group is the latency of a group of messages.
type Group struct {
	Messages int64       `json:"messages"`
	Overhead Percentiles `json:"overhead_ms"`
	Latency  Percentiles `json:"latency_ms"`
}

// Usage is what a set of processes used.
type Usage struct {
	Processes     int     `json:"processes"`
	CPUPerMessage float64 `json:"cpu_us_per_message"`
	// LoadCores is the mean number of busy cores before the drain.
	LoadCores float64 `json:"cores_during_load"`
	// LoadCPUPerMessage is the busy cores between the warm-up and the drain, divided by the rate of that interval.
	LoadCPUPerMessage   float64 `json:"cpu_under_load_us_per_message"`
	DiskBytesPerMessage float64 `json:"disk_bytes_per_message"`
	// PeakRSS and MedianRSS are the largest and the median of the processes' peaks, and TotalRSS their sum.
	PeakRSS   int64 `json:"peak_rss_bytes"`
	MedianRSS int64 `json:"median_rss_bytes"`
	TotalRSS  int64 `json:"total_rss_bytes"`
}

// Generator is what the load generators themselves used.
type Generator struct {
	CPUPerMessage float64     `json:"cpu_us_per_message"`
	Cores         float64     `json:"cores_during_load"`
	PeakRSS       int64       `json:"peak_rss_bytes"`
	SchedulingLag Percentiles `json:"scheduling_lag_ms"`
}

// FaultReport compares the messages that were in flight during a fault, by whether it was on their path.
type FaultReport struct {
	Fault
	Affected           int64       `json:"affected"`
	AffectedOverhead   Percentiles `json:"affected_overhead_ms"`
	Unaffected         int64       `json:"unaffected"`
	UnaffectedOverhead Percentiles `json:"unaffected_overhead_ms"`
}

// TimelineRow describes the messages that were scheduled in an interval, and the backlog at its end.
type TimelineRow struct {
	Second   int64       `json:"second"`
	Sent     int64       `json:"sent"`
	Ended    int64       `json:"ended"`
	Backlog  int64       `json:"backlog"`
	Overhead Percentiles `json:"overhead_ms"`
	// Refused is a part of Sent, which AcceptedOverhead leaves out.
	Refused          int64       `json:"refused"`
	AcceptedOverhead Percentiles `json:"accepted_overhead_ms"`
	// Cause is the largest one among the slowest messages.
	Cause breakdown.Cause `json:"cause,omitzero"`
}

// Report is the result of a run. docs/operate/benchmarking.md defines its figures.
type Report struct {
	Counts
	Violations        uint64 `json:"violations"`
	DuplicateForwards uint64 `json:"duplicate_forwards"`
	Retries           uint64 `json:"retries"`
	Interrupted       bool   `json:"interrupted"`

	Shards          []string `json:"shards"`
	LoadSeconds     float64  `json:"load_seconds"`
	DrainSeconds    float64  `json:"drain_seconds"`
	WarmupSeconds   float64  `json:"warmup_seconds"`
	ChallengeWindow int64    `json:"challenge_window_ms"`
	OfferedRate     float64  `json:"offered_rate"`
	AchievedRate    float64  `json:"achieved_rate"`

	Group
	// AcceptedOverhead leaves out the refused messages.
	AcceptedOverhead Percentiles      `json:"accepted_overhead_ms"`
	ByHops           map[string]Group `json:"by_hops"`
	ByProtocol       map[string]Group `json:"by_protocol"`
	// ByWindow has the keys "with" and "without": whether the path has an optimistic link.
	ByWindow map[string]Group `json:"by_challenge_window"`
	Faults   []FaultReport    `json:"faults,omitempty"`
	Stages   breakdown.Report `json:"stages"`

	Usage
	ByRole                 map[string]Usage   `json:"by_role"`
	NetworkBytesPerMessage float64            `json:"network_bytes_per_message"`
	EvidenceBytes          float64            `json:"evidence_bytes_per_message"`
	EvidenceBytesByHops    map[string]float64 `json:"evidence_bytes_by_hops"`
	Generator              Generator          `json:"generator"`
	Machines               map[string]Machine `json:"machines"`
	RoundTrip              float64            `json:"api_round_trip_ms"`

	Audit    *audit.Report `json:"audit"`
	Timeline []TimelineRow `json:"timeline"`

	textTimeline []TimelineRow
}

// divide returns the quotient rounded to two decimals, or 0 if divisor is 0.
func divide[Dividend, Divisor uint64 | float64](dividend Dividend, divisor Divisor) float64 {
	if divisor == 0 {
		return 0
	}
	return math.Round(100*float64(dividend)/float64(divisor)) / 100
}

// BuildReport summarises the measurements.
func (m *Measurements) BuildReport() *Report {
	outcomes := m.Counts.Executed + m.Counts.Failed
	r := &Report{
		Counts:              m.Counts,
		Violations:          m.Audit.Violations,
		DuplicateForwards:   m.Audit.DuplicateForwards,
		Retries:             m.Audit.Retries,
		Interrupted:         m.Interrupted,
		Shards:              m.Shards,
		LoadSeconds:         m.LoadSeconds,
		DrainSeconds:        m.Seconds - m.LoadSeconds,
		WarmupSeconds:       m.WarmupSeconds,
		ChallengeWindow:     m.ChallengeWindow,
		OfferedRate:         divide(m.Counts.Sent, m.LoadSeconds),
		AchievedRate:        divide(m.Counts.Executed, m.LoadSeconds),
		Group:               m.summariseGroups(groupAll)[""],
		AcceptedOverhead:    getAcceptedPercentiles(m.Groups[groupAll].Overhead, m.RefusedAfterWarmup),
		ByHops:              m.summariseGroups(groupHops),
		ByProtocol:          m.summariseGroups(groupProtocol),
		ByWindow:            m.summariseGroups(groupWindow),
		Stages:              m.Stages.BuildReport(),
		ByRole:              map[string]Usage{},
		EvidenceBytesByHops: map[string]float64{},
		Machines:            m.Machines,
		RoundTrip:           m.RoundTrip.getPercentiles().P50,
		Audit:               m.Audit,
		Generator: Generator{
			CPUPerMessage: divide(1e6*m.GeneratorCPUSeconds, m.Counts.Sent),
			Cores:         divide(m.GeneratorLoadCPUSeconds, m.LoadSeconds),
			PeakRSS:       m.GeneratorPeakRSS,
			SchedulingLag: m.SchedulingLag.getPercentiles(),
		},
	}
	for _, f := range m.Faults {
		r.Faults = append(r.Faults, FaultReport{
			Fault:              f.Fault,
			Affected:           f.Affected.getCount(),
			AffectedOverhead:   f.Affected.getPercentiles(),
			Unaffected:         f.Unaffected.getCount(),
			UnaffectedOverhead: f.Unaffected.getPercentiles(),
		})
	}
	var all []processUsage
	byRole := map[string][]processUsage{}
	for _, name := range slices.Sorted(maps.Keys(m.Processes)) {
		process := m.Processes[name]
		all = append(all, process)
		byRole[process.Role] = append(byRole[process.Role], process)
	}
	r.Usage = m.summariseUsage(all)
	for role, processes := range byRole {
		r.ByRole[role] = m.summariseUsage(processes)
	}
	var networkBytes uint64
	for _, machine := range m.Machines {
		networkBytes += machine.NetworkBytes
	}
	var evidence evidenceTotal
	for index, part := range m.Evidence {
		evidence.add(part)
		if part.Messages > 0 {
			r.EvidenceBytesByHops[strconv.Itoa(index+1)] = divide(part.Bytes, part.Messages)
		}
	}
	r.NetworkBytesPerMessage, r.EvidenceBytes = divide(networkBytes, outcomes), divide(evidence.Bytes, evidence.Messages)
	r.Timeline = m.buildTimeline(1)
	if len(r.Timeline) > 0 {
		r.textTimeline = m.buildTimeline(r.Timeline[len(r.Timeline)-1].Second/maxTextTimelineRows + 1)
	}
	return r
}

func getAcceptedPercentiles(overhead histogram, refusedCount int64) Percentiles {
	overhead.infiniteCount -= refusedCount
	return overhead.getPercentiles()
}

// summariseGroups returns the groups whose name starts with prefix, by the rest of their name.
func (m *Measurements) summariseGroups(prefix string) map[string]Group {
	groups := map[string]Group{}
	for name, group := range m.Groups {
		if key, ok := strings.CutPrefix(name, prefix); ok {
			groups[key] = Group{
				Messages: group.Overhead.getCount(),
				Overhead: group.Overhead.getPercentiles(),
				Latency:  group.Latency.getPercentiles(),
			}
		}
	}
	return groups
}

func (m *Measurements) summariseUsage(processes []processUsage) Usage {
	if len(processes) == 0 {
		return Usage{}
	}
	var total processUsage
	var peaks []int64
	for _, process := range processes {
		total.CPUSeconds += process.CPUSeconds
		total.LoadCPUSeconds += process.LoadCPUSeconds
		total.SteadyCores += process.SteadyCores
		total.DiskBytes += process.DiskBytes
		total.PeakRSS += process.PeakRSS
		peaks = append(peaks, process.PeakRSS)
	}
	slices.Sort(peaks)
	outcomes := m.Counts.Executed + m.Counts.Failed
	afterWarmup := m.Groups[groupAll].Overhead
	return Usage{
		Processes:           len(processes),
		CPUPerMessage:       divide(1e6*total.CPUSeconds, outcomes),
		LoadCores:           divide(total.LoadCPUSeconds, m.LoadSeconds),
		LoadCPUPerMessage:   divide(1e6*total.SteadyCores*(m.LoadSeconds-m.WarmupSeconds), float64(afterWarmup.getCount())),
		DiskBytesPerMessage: divide(total.DiskBytes, outcomes),
		PeakRSS:             peaks[len(peaks)-1],
		MedianRSS:           peaks[len(peaks)/2],
		TotalRSS:            total.PeakRSS,
	}
}

// buildTimeline returns a row for each interval of width seconds in which a message was scheduled or ended.
func (m *Measurements) buildTimeline(width int64) (rows []TimelineRow) {
	times := slices.Sorted(maps.Keys(m.Timeline))
	for index, backlog := 0, int64(0); index < len(times); {
		row := TimelineRow{Second: (times[index] - times[0]) / width * width}
		var overhead histogram
		for ; index < len(times) && times[index]-times[0] < row.Second+width; index++ {
			overhead.add(m.Timeline[times[index]].Overhead)
			if cause := m.Stages.Seconds[times[index]]; cause.Milliseconds > row.Cause.Milliseconds {
				row.Cause = cause
			}
			row.Refused += m.Timeline[times[index]].Refused
			row.Ended += m.Timeline[times[index]].Ended
		}
		backlog += overhead.getCount() - row.Ended
		row.Sent, row.Backlog, row.Overhead = overhead.getCount(), backlog, overhead.getPercentiles()
		row.AcceptedOverhead = getAcceptedPercentiles(overhead, row.Refused)
		rows = append(rows, row)
	}
	return rows
}
