package archive

import (
	"fmt"
	"slices"
)

// Gap is a range of history records, both ends included, that were pruned before they were copied.
type Gap struct {
	First uint64 `json:"first"`
	Last  uint64 `json:"last"`
	// IsUnverified is set if an earlier incarnation's directory may have these records, but no comparison shows that.
	IsUnverified bool `json:"unverified,omitempty"`
}

// String describes the gap as a defect of an archive.
func (g Gap) String() string {
	if g.IsUnverified {
		return fmt.Sprintf("records %d to %d are unverified", g.First, g.Last)
	}
	return fmt.Sprintf("records %d to %d are missing", g.First, g.Last)
}

// removePositions returns the parts of gaps that have none of the positions of removed.
func removePositions(gaps []Gap, removed ...Gap) []Gap {
	for _, current := range removed {
		var parts []Gap
		for _, gap := range gaps {
			offset := getFirstIndex(gap.First) - 1
			parts = append(parts,
				Gap{First: gap.First, Last: min(gap.Last, offset+getPosition(current.First)-1)},
				Gap{First: max(gap.First, offset+getPosition(current.Last)+1), Last: gap.Last})
		}
		gaps = slices.DeleteFunc(parts, func(part Gap) bool { return part.First > part.Last })
	}
	return gaps
}

// findGaps returns, for the directory of each incarnation, the absent ranges that no other directory is shown to have.
// A range that several lack is a gap of the earliest.
func findGaps(directories []*incarnationDirectory) [][]Gap {
	commonCounts := countCommonRecords(directories)
	gaps := make([][]Gap, len(directories))
	for current, directory := range directories {
		absent := directory.absent
		for incarnation, other := range directories {
			if commonCounts[current][incarnation] == 0 {
				continue
			}
			covered := []Gap{{First: 1, Last: commonCounts[current][incarnation]}}
			if incarnation >= current {
				covered = removePositions(covered, other.absent...)
			}
			absent = removePositions(absent, covered...)
		}
		for _, gap := range absent {
			if end := findUnverifiedEnd(directories[:current], directory.checkpoints, gap); end > gap.First {
				gaps[current] = append(gaps[current], Gap{First: gap.First, Last: end - 1, IsUnverified: true})
				gap.First = end
			}
			if gap.First <= gap.Last {
				gaps[current] = append(gaps[current], gap)
			}
		}
	}
	return gaps
}

// countCommonRecords returns, for each two directories, the position up to which their histories are shown to be equal.
//
// A checkpoint identifies one block by its height, time and root, so two histories with an equal checkpoint are equal up
// to its position. Nothing else joins them: a backup may be of any age, and after a start from old disks even one
// incarnation has two histories.
func countCommonRecords(directories []*incarnationDirectory) [][]uint64 {
	counts := make([][]uint64, len(directories))
	for index := range counts {
		counts[index] = make([]uint64, len(directories))
	}
	for first, directory := range directories {
		for second, other := range directories {
			for index, checkpoint := range directory.checkpoints {
				if position := getPosition(index); first != second && other.hasRecord(position, checkpoint) {
					counts[first][second] = max(counts[first][second], position)
					counts[second][first] = counts[first][second]
				}
			}
		}
	}
	for middle := range counts { // Equality of prefixes is transitive.
		for first := range counts {
			for second := range counts {
				counts[first][second] = max(counts[first][second], min(counts[first][middle], counts[middle][second]))
			}
		}
	}
	return counts
}

// findUnverifiedEnd returns the index from which on none of earlier can have a record of gap. Their records differ from
// those of checkpoints in gap, or it would be covered.
func findUnverifiedEnd(earlier []*incarnationDirectory, checkpoints checkpointSet, gap Gap) uint64 {
	maxPosition := getPosition(gap.Last)
	if _, isCompared := checkpoints[gap.Last]; isCompared {
		maxPosition--
	}
	var lastPosition uint64
	for _, other := range earlier {
		_, position := other.findLastCheckpoint(maxPosition)
		lastPosition = max(lastPosition, position)
	}
	return getFirstIndex(gap.Last) + lastPosition
}
