package bench

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"

	"github.com/fallowmere/hopgate/internal/stage"
)

const (
	mebibyte           = 1 << 20
	maxTextMachineRows = 8
)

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
	if r.Refused > 0 {
		writeLine("not refused\t-\t%s\t-\t-\t-\t-", r.AcceptedOverhead.formatCells())
	}
	writeGroups("%s-hop", r.ByHops)
	writeGroups("via %s", r.ByProtocol)
	writeGroups("%s a window", r.ByWindow)

	r.writeStages(table)

	if len(r.Faults) > 0 {
		writeLine("\nFAULT\tSTART\tAFFECTED\tOVERHEAD P50\tP99\tP99.9\tMAX\tUNAFFECTED\tOVERHEAD P50\tP99\tP99.9\tMAX")
	}
	for _, f := range r.Faults {
		writeLine("%.60q\t%s\t%d\t%s\t%d\t%s", f.Name, f.Start.Format("15:04:05.0"), f.Affected, f.AffectedOverhead.formatCells(), f.Unaffected, f.UnaffectedOverhead.formatCells())
	}

	writeLine("\nSECOND\tSENT\tREFUSED\tENDED\tBACKLOG\tACCEPTED: OVERHEAD P50\tP99\tP99.9\tMAX\t" +
		"LARGEST CAUSE OF THE SLOWEST 1%%")
	for _, row := range r.textTimeline {
		cells := "-\t-\t-\t-"
		if row.Sent > row.Refused {
			cells = row.AcceptedOverhead.formatCells()
		}
		writeLine("%d\t%d\t%d\t%d\t%d\t%s\t%s", row.Second, row.Sent, row.Refused, row.Ended, row.Backlog, cells, row.Cause)
	}

	writeUsage := func(role string, u Usage) {
		writeLine("%s\t%d\t%.1f\t%.1f\t%.2f\t%.0f\t%d\t%d\t%d", role, u.Processes, u.CPUPerMessage, u.LoadCPUPerMessage,
			u.LoadCores, u.DiskBytesPerMessage, u.PeakRSS/mebibyte, u.MedianRSS/mebibyte, u.TotalRSS/mebibyte)
	}
	if r.Processes == 0 {
		writeLine("\nCPU, memory and disk were not measured: /proc shows none of the network's processes.")
	} else {
		writeLine("\nLOCAL PROCESSES\tCOUNT\tCPU US/MESSAGE\tUNDER LOAD\tCORES IN LOAD\tDISK B/MESSAGE\tPEAK RSS MIB\tMEDIAN\tSUM")
		writeUsage(groupAll, r.Usage)
	}
	for _, role := range slices.Sorted(maps.Keys(r.ByRole)) {
		writeUsage(role, r.ByRole[role])
	}

	r.writeMachines(table)

	evidence := ""
	for _, hops := range slices.Sorted(maps.Keys(r.EvidenceBytesByHops)) {
		evidence += fmt.Sprintf(", %s-hop %.0f", hops, r.EvidenceBytesByHops[hops])
	}
	writeLine("\nBytes per message: network %.0f; evidence %.0f%s.", r.NetworkBytesPerMessage, r.EvidenceBytes, evidence)
	writeLine("Load generator: %.2f cores, %.1f us per message, %d MiB; scheduling lag p99 %s ms, max %s ms.", r.Generator.Cores, r.Generator.CPUPerMessage,
		r.Generator.PeakRSS/mebibyte, formatMilliseconds(r.Generator.SchedulingLag.P99), formatMilliseconds(r.Generator.SchedulingLag.Max))
	writeLine("API round trip %.2f ms; challenge window %g s; warm-up %g s.\n", r.RoundTrip, float64(r.ChallengeWindow)/1000, r.WarmupSeconds)
	table.Flush()
	return text.String() + r.Audit.FormatText()
}

func (r *Report) writeStages(table io.Writer) {
	all, slowest := r.Stages.All, r.Stages.Slowest
	if all.Messages == 0 {
		return
	}
	fmt.Fprint(table, "\nSTAGE\tMEAN MS\tOF THE SLOWEST 1%\tOF THAT, THE LARGEST LEDGERS\n")
	for current := range stage.Count {
		name := current.String()
		if all.ByStage[name] == 0 && slowest.ByStage[name] == 0 {
			continue
		}
		ledgers := slices.SortedFunc(maps.Keys(slowest.ByLedger), func(a, b string) int {
			return cmp.Or(cmp.Compare(slowest.ByLedger[b][name], slowest.ByLedger[a][name]), cmp.Compare(a, b))
		})
		var largest []string
		for _, ledger := range ledgers[:min(len(ledgers), 3)] {
			if milliseconds := slowest.ByLedger[ledger][name]; milliseconds > 0 {
				largest = append(largest, fmt.Sprintf("%q %.1f", ledger, milliseconds))
			}
		}
		fmt.Fprintf(table, "%s\t%.1f\t%.1f\t%s\n", name, all.ByStage[name], slowest.ByStage[name],
			cmp.Or(strings.Join(largest, ", "), "-"))
	}
	fmt.Fprintf(table, "total\t%.1f\t%.1f\t(a sample of %d messages)\n", all.Mean, slowest.Mean, r.Stages.SampleCount)
}

// writeMachines lists the machines from the busiest on. Of many, it lists the busiest ones, the median and the last.
func (r *Report) writeMachines(table io.Writer) {
	names := slices.SortedFunc(maps.Keys(r.Machines), func(a, b string) int {
		return cmp.Or(cmp.Compare(r.Machines[a].Idle, r.Machines[b].Idle), cmp.Compare(a, b))
	})
	fmt.Fprint(table, "\nMACHINE\tRANK\tIDLE %\tI/O WAIT %\tSTOLEN %\tHARDWARE\n")
	for index, name := range names {
		if m := r.Machines[name]; index < maxTextMachineRows-2 || index == len(names)/2 || index == len(names)-1 {
			fmt.Fprintf(table, "%q\t%d/%d\t%.1f\t%.1f\t%.1f\t%d cores of %q, %d MiB, %s\n", name, index+1, len(names),
				m.Idle, m.IOWait, m.Stolen, m.Cores, m.CPU, m.MemoryBytes/mebibyte, m.Platform)
		}
	}
}
