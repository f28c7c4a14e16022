package main

import (
	"cmp"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/fallowmere/hopgate/internal/breakdown"
)

// bound is the kind of a figure's target.
type bound string

const (
	noTarget bound = ""
	atMost   bound = "at most"
	atLeast  bound = "at least"
)

// figure is a measured value with its target.
type figure struct {
	name          string
	bound         bound
	value, target float64
	// cause is printed after a miss.
	cause string
}

// getExcess is positive for a miss.
func (f figure) getExcess() float64 {
	if f.bound == atLeast {
		return f.target - f.value
	}
	return f.value - f.target
}

// isMissed is true for NaN, which is a figure without data.
func (f figure) isMissed() bool { return f.bound != noTarget && !(f.getExcess() <= 0) }

// mergeWorst returns the worse of each pair of figures with a target. Every run of a scenario has the same ones.
func mergeWorst(worst, added []figure) []figure {
	added = slices.DeleteFunc(slices.Clone(added), func(f figure) bool { return f.bound == noTarget })
	for index, known := range worst {
		if known.isMissed() && !added[index].isMissed() || known.getExcess() > added[index].getExcess() {
			added[index] = known
		}
	}
	return added
}

func formatValue(value float64) string {
	if value < 100 {
		return fmt.Sprintf("%.3g", value)
	}
	return fmt.Sprintf("%.0f", value)
}

func printFigures(title string, figures []figure) {
	fmt.Println(title)
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	for _, f := range figures {
		verdict := ""
		if f.isMissed() {
			verdict = fmt.Sprintf("MISSED: %s %s. %s", f.bound, formatValue(f.target), f.cause)
		} else if f.bound != noTarget {
			verdict = fmt.Sprintf("met: %s %s", f.bound, formatValue(f.target))
		}
		fmt.Fprintf(table, "  %s\t%s\t%s\n", f.name, formatValue(f.value), verdict)
	}
	table.Flush()
}

// formatCause names the largest stages and locations of the slowest messages.
func formatCause(slowest breakdown.Summary) string {
	stages := slices.SortedFunc(maps.Keys(slowest.ByStage), func(a, b string) int {
		return cmp.Compare(slowest.ByStage[b], slowest.ByStage[a])
	})
	var byStage, byLocation []string
	for _, name := range stages[:min(len(stages), 5)] {
		byStage = append(byStage, fmt.Sprintf("%s %.0f", name, slowest.ByStage[name]))
	}
	for _, cause := range slowest.Causes[:min(len(slowest.Causes), 3)] {
		byLocation = append(byLocation, fmt.Sprintf("%s %s %.0f", cause.Stage, cause.Location, cause.Milliseconds))
	}
	return fmt.Sprintf("The slowest 1%% take %.0f ms: %s; %s", slowest.Mean, strings.Join(byStage, ", "),
		strings.Join(byLocation, ", "))
}
