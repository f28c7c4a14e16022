package breakdown

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"github.com/fallowmere/hopgate/internal/stage"
	"github.com/fallowmere/hopgate/ir"
)

// microseconds is a duration in half the memory.
type microseconds float32

func (m microseconds) toDuration() time.Duration { return time.Duration(m) * time.Microsecond }

func toUnixTime(blockTime ir.Time) time.Duration { return time.Duration(blockTime) * time.Millisecond }

// blockSpans has a block's time in the stages from Commit to Signing.
type blockSpans [stage.Signing - stage.Commit + 1]microseconds

type admission struct {
	// earliestAt is that of stage.Origin.
	earliestAt, blockTime ir.Time
	wait                  microseconds
}

func newAdmission(span stage.Span) admission {
	return admission{span.Origin.EarliestAt, span.BlockTime, microseconds(span.Duration.Microseconds())}
}

func (a *admission) getAdmissionTime() time.Duration {
	return toUnixTime(a.blockTime) - a.wait.toDuration()
}

// LedgerSpans indexes the spans of one ledger's leaders. It is not safe for concurrent use.
type LedgerSpans struct {
	// blocks has the last of several blocks with the same time.
	blocks map[ir.Time]blockSpans
	// admissions has the clients' transactions at link 0.
	admissions map[ir.LinkID][]admission
}

// NewLedgerSpans returns an empty index.
func NewLedgerSpans() *LedgerSpans {
	return &LedgerSpans{blocks: map[ir.Time]blockSpans{}, admissions: map[ir.LinkID][]admission{}}
}

// AddSpans indexes spans.
func (l *LedgerSpans) AddSpans(spans []stage.Span) {
	for _, span := range spans {
		switch link := span.Origin.Link; {
		case span.Stage == stage.BlockWait:
			l.admissions[link] = append(l.admissions[link], newAdmission(span))
		case span.Stage >= stage.Commit && span.Stage <= stage.Signing:
			block := l.blocks[span.BlockTime]
			block[span.Stage-stage.Commit] = microseconds(span.Duration.Microseconds())
			l.blocks[span.BlockTime] = block
		}
	}
}

// isSigned reports whether the block with blockTime has its Signing span.
func (l *LedgerSpans) isSigned(blockTime ir.Time) bool {
	return l.blocks[blockTime][stage.Signing-stage.Commit] > 0
}

// sortAdmissions must precede findSubmission and findDelivery.
func (l *LedgerSpans) sortAdmissions() {
	for _, admissions := range l.admissions {
		slices.SortFunc(admissions, func(a, b admission) int {
			return cmp.Or(cmp.Compare(a.earliestAt, b.earliestAt), cmp.Compare(a.blockTime, b.blockTime),
				cmp.Compare(b.wait, a.wait))
		})
	}
}

// findSubmission returns the first client transaction of the block that was admitted at or after scheduledAt,
// or else its last one, or nil.
func (l *LedgerSpans) findSubmission(blockTime ir.Time, scheduledAt time.Duration) (found *admission) {
	admissions := l.admissions[0]
	index := sort.Search(len(admissions), func(index int) bool { return admissions[index].blockTime >= blockTime })
	for ; index < len(admissions) && admissions[index].blockTime == blockTime; index++ {
		if found = &admissions[index]; found.getAdmissionTime() >= scheduledAt {
			break
		}
	}
	return found
}

// findDelivery returns the last delivery, in a block up to blockTime, of the checkpoint with earliestAt, or nil.
// The events do not name a packet's batch, so this is exact only if the checkpoint has one batch for the link.
func (l *LedgerSpans) findDelivery(link ir.LinkID, earliestAt, blockTime ir.Time) (found *admission) {
	admissions := l.admissions[link]
	index := sort.Search(len(admissions), func(index int) bool { return admissions[index].earliestAt >= earliestAt })
	for ; index < len(admissions); index++ {
		if admissions[index].earliestAt != earliestAt || admissions[index].blockTime > blockTime {
			break
		}
		found = &admissions[index]
	}
	return found
}
