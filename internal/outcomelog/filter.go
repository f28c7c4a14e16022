package outcomelog

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/fallowmere/hopgate/ir"
)

// PendingName is the name of the verdict 0 in a list of messages.
const PendingName = "pending"

// VerdictSet has one bit per verdict. The verdicts 0 and ir.VerdictUnknown are those of unsettled messages.
type VerdictSet uint16

// Sets of verdicts.
const (
	UnsettledVerdicts VerdictSet = 1<<0 | 1<<ir.VerdictUnknown
	SettledVerdicts   VerdictSet = 1<<ir.VerdictUnknown - 1<<ir.VerdictExecuted
	failedVerdicts               = SettledVerdicts &^ (1<<ir.VerdictExecuted | 1<<ir.VerdictApplicationError)
)

// ParseVerdicts returns the union of names, in any letter case, or all verdicts if there is no name.
func ParseVerdicts(names []string) (set VerdictSet, _ *ir.Error) {
	for _, name := range names {
		switch name = strings.ToLower(name); {
		case name == PendingName:
			set |= UnsettledVerdicts
		case name == "failed":
			set |= failedVerdicts
		case ir.ParseVerdict(name) != 0:
			set |= 1 << ir.ParseVerdict(name)
		default:
			expected := []string{PendingName, "failed"}
			for verdict := ir.VerdictExecuted; verdict <= ir.VerdictUnknown; verdict++ {
				expected = append(expected, verdict.String())
			}
			slices.Sort(expected)
			return 0, ir.Errorf(ir.CodeInvalidArgument, "a verdict is %.40q, expected one of %s", name, strings.Join(expected, ", "))
		}
	}
	return cmp.Or(set, UnsettledVerdicts|SettledVerdicts), nil
}

// Filter selects messages. Every field but Verdicts matches all if it is zero.
type Filter struct {
	Destination ir.LedgerID
	// Sender matches an entry's Sender or Caller.
	Application, Sender, Channel string
	MinSequence                  uint64
	Verdicts                     VerdictSet
	// Since is inclusive, and Until exclusive.
	Since, Until time.Time
}

// MatchEntry applies all fields but Since and Until.
func (f *Filter) MatchEntry(entry *Entry) bool {
	return f.Verdicts&(1<<entry.Verdict) != 0 && entry.Sequence >= f.MinSequence &&
		(f.Destination == 0 || f.Destination == entry.Destination) &&
		(f.Application == "" || f.Application == entry.Application) &&
		(f.Sender == "" || f.Sender == entry.Sender || f.Sender == entry.Caller) &&
		(f.Channel == "" || f.Channel == entry.Channel)
}

// IsTooEarly reports whether blockTime precedes Since.
func (f *Filter) IsTooEarly(blockTime ir.Time) bool { return blockTime.Std().Before(f.Since) }

// IsTooLate reports whether blockTime is Until or later.
func (f *Filter) IsTooLate(blockTime ir.Time) bool {
	return !f.Until.IsZero() && !blockTime.Std().Before(f.Until)
}
