package bench

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
)

const mebibyte = 1 << 20

func formatMilliseconds(value float64) string {
	if value == Infinite {
		return "inf"
	}
	return strconv.FormatFloat(value, 'f', 1, 64)
}

func (p Percentiles) formatCells() string {
	return strings.Join([]string{formatMilliseconds(p.P50), formatMilliseconds(p.P99), formatMilliseconds(p.P999), formatMilliseconds(p.Max)}, "\t")
}

// FormatText returns the report for a terminal.
func (r *Report) FormatText() string {
	text := &strings.Builder{}
	table := tabwriter.NewWriter(text, 0, 0, 2, ' ', 0)
	writeLine := func(format string, arguments ...any) { fmt.Fprintf(table, format+"\n", arguments...) }

	if r.Interrupted {
		writeLine("The run was interrupted, so messages in flight count as unfinished.")
	}
	writeLine("Sent %d in %.1f s (%.0f/s): %d executed (%.0f/s), %d failed, %d refused, %d unfinished. The drain took %.1f s.",
		r.Sent, r.LoadSeconds, r.OfferedRate, r.Executed, r.AchievedRate, r.Failed, r.Refused, r.Unfinished, r.DrainSeconds)
	for _, code := range slices.Sorted(maps.Keys(r.RefusedByCode)) {
		writeLine("  refused as %q: %d", code, r.RefusedByCode[code])
	}
	for _, reason := range slices.Sorted(maps.Keys(r.FailedByReason)) {
		writeLine("  failed as %q: %d", reason, r.FailedByReason[reason])
	}
	if r.ApplicationErrors+r.UnknownFate > 0 {
		writeLine("  executed with an application error: %d; sent without an answer: %d", r.ApplicationErrors, r.UnknownFate)
	}

	writeLine("\nMILLISECONDS\tMESSAGES\tOVERHEAD P50\tP99\tP99.9\tMAX\tLATENCY P50\tP99\tP99.9\tMAX")
	writeGroups := func(labelFormat string, groups map[string]Group) {
		for _, key := range slices.Sorted(maps.Keys(groups)) {
			group := groups[key]
			writeLine(labelFormat+"\t%d\t%s\t%s", key, group.Messages, group.Overhead.formatCells(), group.Latency.formatCells())
		}
	}
	writeGroups("%s", map[string]Group{groupAll: r.Group})
	writeGroups("%s-hop", r.ByHops)
	writeGroups("via %s", r.ByProtocol)
	writeGroups("%s a window", r.ByWindow)

	if len(r.Faults) > 0 {
		writeLine("\nFAULT\tSTART\tAFFECTED\tOVERHEAD P50\tP99\tP99.9\tMAX\tUNAFFECTED\tOVERHEAD P50\tP99\tP99.9\tMAX")
	}
	for _, f := range r.Faults {
		writeLine("%q\t%s\t%d\t%s\t%d\t%s", f.Name, f.Start.Format("15:04:05.0"), f.Affected, f.AffectedOverhead.formatCells(), f.Unaffected, f.UnaffectedOverhead.formatCells())
	}

	writeLine("\nSECOND\tSENT\tENDED\tBACKLOG\tOVERHEAD P50\tP99\tP99.9\tMAX")
	for _, row := range r.textTimeline {
		cells := "-\t-\t-\t-"
		if row.Sent > 0 {
			cells = row.Overhead.formatCells()
		}
		writeLine("%d\t%d\t%d\t%d\t%s", row.Second, row.Sent, row.Ended, row.Backlog, cells)
	}

	writeUsage := func(role string, u Usage) {
		writeLine("%s\t%d\t%.1f\t%.2f\t%.0f\t%d\t%d\t%d", role, u.Processes, u.CPUPerMessage, u.LoadCores, u.DiskBytesPerMessage, u.PeakRSS/mebibyte, u.MedianRSS/mebibyte, u.TotalRSS/mebibyte)
	}
	if r.Processes == 0 {
		writeLine("\nCPU, memory and disk were not measured: /proc shows none of the network's processes.")
	} else {
		writeLine("\nLOCAL PROCESSES\tCOUNT\tCPU US/MESSAGE\tCORES IN LOAD\tDISK B/MESSAGE\tPEAK RSS MIB\tMEDIAN\tSUM")
		writeUsage(groupAll, r.Usage)
	}
	for _, role := range slices.Sorted(maps.Keys(r.ByRole)) {
		writeUsage(role, r.ByRole[role])
	}

	evidence := ""
	for _, hops := range slices.Sorted(maps.Keys(r.EvidenceBytesByHops)) {
		evidence += fmt.Sprintf(", %s-hop %.0f", hops, r.EvidenceBytesByHops[hops])
	}
	writeLine("\nBytes per message: network %.0f; evidence %.0f%s.", r.NetworkBytesPerMessage, r.EvidenceBytes, evidence)
	writeLine("Load generator: %.2f cores, %.1f us per message, %d MiB; scheduling lag p99 %s ms, max %s ms.", r.Generator.Cores, r.Generator.CPUPerMessage,
		r.Generator.PeakRSS/mebibyte, formatMilliseconds(r.Generator.SchedulingLag.P99), formatMilliseconds(r.Generator.SchedulingLag.Max))
	for _, name := range slices.Sorted(maps.Keys(r.Machines)) {
		machine := r.Machines[name]
		writeLine("Machine %q: %d cores of %q, %d MiB, %s.", name, machine.Cores, machine.CPU, machine.MemoryBytes/mebibyte, machine.Platform)
	}
	writeLine("API round trip %.2f ms; challenge window %g s; warm-up %g s.\n", r.RoundTrip, float64(r.ChallengeWindow)/1000, r.WarmupSeconds)
	table.Flush()
	return text.String() + r.Audit.FormatText()
}
