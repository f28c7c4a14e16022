package outcomelog

import (
	"fmt"
	"strconv"

	"github.com/fallowmere/hopgate/ir"
)

// Cursor is the position behind the first Count entries of the record at Index. The zero value is the position before
// the oldest retained record, and a Cursor with only a Ledger is the position before that ledger's first record.
//
// Time is that of the record. A ledger that has lost the record gives its index to a later block, so a cursor is valid
// exactly while the log has a record with its Index and its Time.
type Cursor struct {
	Ledger ir.LedgerID
	Index  uint64
	Time   ir.Time
	Count  uint64
}

// String returns the text that ParseCursor reads.
func (c Cursor) String() string {
	if c == (Cursor{}) {
		return ""
	}
	text := make([]byte, 0, 48)
	for _, number := range []uint64{uint64(c.Ledger), c.Index, uint64(c.Time), c.Count} {
		text = append(strconv.AppendUint(text, number, 10), '-')
	}
	return string(text[:len(text)-1])
}

// ParseCursor returns the cursor whose String is text.
func ParseCursor(text string) (c Cursor, _ *ir.Error) {
	_, _ = fmt.Sscanf(text, "%d-%d-%d-%d", &c.Ledger, &c.Index, &c.Time, &c.Count) // The comparison covers every error.
	if c.String() != text || c != (Cursor{Ledger: c.Ledger}) && (c.Index == 0 || c.Count == 0) {
		return c, ir.Errorf(ir.CodeInvalidArgument, "after is %.80q, expected the cursor of an outcome or of a page", text)
	}
	return c, nil
}
