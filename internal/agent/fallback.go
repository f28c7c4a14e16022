package agent

import (
	"slices"
	"time"
)

const (
	// fallbackPollCount is the number of polls without an answer after which other ledgers are asked too.
	fallbackPollCount = 3
	// fallbackLedgerCount is the number of other ledgers that one poll asks.
	fallbackLedgerCount = 3
	// fallbackReleaseDelay exceeds a request's timeout plus the time for which a leader sends keep-alives.
	fallbackReleaseDelay = 15 * time.Second
)

// pollFallbackLedgers asks the registry's other ledgers in turn for revisions while none of those in use answers.
// These may be down or have moved, and the revisions may give the agent work on other ledgers.
func (h *Host) pollFallbackLedgers() {
	if slices.ContainsFunc(h.ledgers, func(l *Ledger) bool { return l.isConfirmedWithin(2 * revisionPollInterval) }) {
		h.unconfirmedPollCount = 0
		return
	}
	if h.unconfirmedPollCount++; h.unconfirmedPollCount < fallbackPollCount {
		return
	}
	records := h.Registry().Records().Ledgers
	askedCount := 0
	for visitedCount := 0; visitedCount < len(records) && askedCount < fallbackLedgerCount; visitedCount++ {
		h.fallbackIndex++
		if ledger := h.openLedger(records[h.fallbackIndex%len(records)].ID); !ledger.isInUse {
			askedCount++
			ledger.FetchRevision()
			h.Env.After(fallbackReleaseDelay, ledger.releaseUnusedConnections)
		}
	}
}

func (l *Ledger) releaseUnusedConnections() {
	if !l.isInUse && !l.isFetching {
		for _, replica := range l.host.Registry().GetValidators(l.ID).Members {
			l.host.Env.ReleaseConnection(replica)
		}
	}
}
