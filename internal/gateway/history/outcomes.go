package history

import "github.com/fallowmere/hopgate/internal/outcomelog"

// AddOutcome adds an outcome that the current block has settled to the outcome log.
func (l *Log) AddOutcome(entry outcomelog.Entry) {
	if l.settled.AddEntry(&entry, l.block.Time) {
		l.FlushOutcomes()
	}
}

// FlushOutcomes must follow a block's last AddOutcome.
func (l *Log) FlushOutcomes() {
	if record := l.settled.TakeRecord(); record != nil {
		l.outcomes.Append(record)
	}
}
