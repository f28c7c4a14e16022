package optimisticagent

import (
	"slices"
	"testing"

	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/protocol/optimistic"
)

// readToEnd returns the heights that cursor reads from a log whose entries from firstIndex on have one claim each.
func readToEnd(cursor *logCursor, firstIndex uint64, heights ...uint64) (read []uint64) {
	const pageSize = 2
	end := firstIndex + uint64(len(heights))
	for isAtEnd := false; !isAtEnd; {
		page := optimistic.LogPage{Next: min(max(cursor.index, firstIndex), end), End: end}
		for ; page.Next < end && len(page.Claims) < pageSize; page.Next++ {
			page.Claims = append(page.Claims, ir.Checkpoint{Height: heights[page.Next-firstIndex]})
			page.EntrySizes = append(page.EntrySizes, 1)
		}
		var claims []ir.Checkpoint
		claims, isAtEnd = cursor.advance(page)
		for _, claim := range claims {
			read = append(read, claim.Height)
		}
	}
	return read
}

func TestCursorMissesNoEntryOfALogThatChanges(t *testing.T) {
	for _, test := range []struct {
		name              string
		firstIndex        uint64
		heights, expected []uint64
	}{
		{name: "unchanged", heights: []uint64{1, 2, 3}},
		{name: "extended", heights: []uint64{1, 2, 3, 4, 5, 6}, expected: []uint64{4, 5, 6}},
		{name: "pruned past the cursor", firstIndex: 4, heights: []uint64{5, 6}, expected: []uint64{5, 6}},
		{name: "the last entry is replaced", heights: []uint64{1, 2, 9}, expected: []uint64{1, 2, 9}},
		{name: "an earlier entry is refused", heights: []uint64{1, 3, 9, 10}, expected: []uint64{1, 3, 9, 10}},
		{name: "restored to a shorter log", heights: []uint64{9}, expected: []uint64{9}},
	} {
		var cursor logCursor
		if read := readToEnd(&cursor, 0, 1, 2, 3); !slices.Equal(read, []uint64{1, 2, 3}) {
			t.Fatalf("the first pass read %v, expected 1 to 3", read)
		}
		if read := readToEnd(&cursor, test.firstIndex, test.heights...); !slices.Equal(read, test.expected) {
			t.Errorf("%s: read %v, expected %v", test.name, read, test.expected)
		}
	}
}
