package raftlog

// A restore or a forced recovery may drop committed entries, and so starts another history. Each history takes its
// terms from a higher range: the offset of the ledger's incarnation, plus HistorySpan for each forced recovery. A log
// of an abandoned history is therefore behind every log of the new one, and wins no election.

// HistorySpan is the number of terms of one history.
const HistorySpan = 1_000_000_000

// UnverifiedTermOffset starts the upper half of a history's terms. A group continues there if it has too few
// original disks, and a leader of such a term never serves.
const UnverifiedTermOffset = HistorySpan / 2

// GetHistory returns the number of the history of term.
func GetHistory(term uint64) uint64 { return term / HistorySpan }

// IsUnverifiedTerm reports whether term is in the upper half of its history.
func IsUnverifiedTerm(term uint64) bool { return term%HistorySpan >= UnverifiedTermOffset }
