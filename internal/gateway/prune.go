package gateway

import (
	"cmp"
	"math"

	"github.com/fallowmere/hopgate/internal/gateway/persist"
	"github.com/fallowmere/hopgate/internal/inspect"
	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

const (
	pruneInterval = 5 * ir.Second
	// retainedCheckpoints are kept even when no batch needs them.
	retainedCheckpoints = 1 << 14
	// archiveQuotaFactor bounds the history behind a stalled archive, as a multiple of its quota.
	// At that size the ledger refuses undecided messages, and their sources retry them.
	archiveQuotaFactor = 64
	// archiveReturnTimeout is how long a restored ledger without an archive cursor waits for an archiver.
	archiveReturnTimeout = 24 * ir.Hour
)

// prune brings the logs back within their bounds. What is outside them is not needed for safety.
func (g *Gateway) prune() {
	if g.block.HasRulesV1() {
		g.expireProducers()
	}
	if g.state.PrunedAt.Add(pruneInterval) > g.block.Time && g.current.historyErr == nil {
		return
	}
	g.state.PrunedAt = g.block.Time
	g.pruneDigests()
	trimQueue(g.events, g.block.Limits.EventBytes, g.events.Next())
	trimQueue(g.history, g.getHistoryQuota(), cmp.Or(g.state.ArchiveCursor, g.history.Next()))
	if index := g.getPrunedCheckpointIndex(); index > g.historyCheckpoints.First() {
		g.historyCheckpoints.Release(index)
		g.historyCheckpoints.Prefetch(index, 1)
	}
	for _, stream := range g.state.InStreams {
		if first := stream.index.First(); first < stream.index.Next() && g.history.First() > 1 {
			persist.ReleaseAndPrefetch(stream.index, persist.SearchQueueFromStart(first, stream.index.Next(), func(index uint64) bool {
				return stream.loadSpan(index).historyIndex >= g.history.First()
			}))
		}
	}
	oldestHeight := g.block.Height - min(g.block.Height%ir.IncarnationSpan, retainedCheckpoints)
	oldestHeight = g.links.Prune(g.checkpoints, oldestHeight)
	g.checkpoints.Release(oldestHeight % ir.IncarnationSpan)
}

// trimQueue releases the oldest records below limit until queue holds at most maxBytes. It
// estimates their number from the mean size, so it reads none of them.
func trimQueue(queue statemachine.Queue, maxBytes, limit uint64) {
	for queue.Size() > maxBytes && queue.First() < limit {
		meanSize := queue.Size() / (queue.Next() - queue.First())
		queue.Release(min(queue.First()+(queue.Size()-maxBytes)/meanSize/2+1, limit))
	}
}

// getHistoryQuota returns the size down to which the history is pruned. A backup may be from before the archiver's
// first run, so a restored ledger keeps for a while what it would keep behind a cursor.
func (g *Gateway) getHistoryQuota() uint64 {
	if g.restore.AwaitsArchive() && g.block.Time.Sub(g.restore.GetTime()) < archiveReturnTimeout {
		return g.getHistoryLimit()
	}
	return g.block.Limits.HistoryBytes
}

func (g *Gateway) getHistoryLimit() uint64 {
	return archiveQuotaFactor * min(g.block.Limits.HistoryBytes, math.MaxUint64/archiveQuotaFactor)
}

func (g *Gateway) describeHistory() inspect.History {
	log := g.getLogQueue(inspect.LogHistory)
	history := inspect.History{First: log.First(), Next: log.Next(), Bytes: log.Size(), LimitBytes: g.getHistoryLimit()}
	if cursor := g.state.ArchiveCursor; cursor > 0 {
		history.ArchiveCursor = g.restore.GetLogOffset() + cursor
	}
	return history
}

// checkHistoryLimit fails while a stalled archive leaves no space for further outcomes.
func (g *Gateway) checkHistoryLimit() *ir.Error {
	if g.state.ArchiveCursor == 0 || g.history.Size() < g.getHistoryLimit() {
		return nil
	}
	return ir.Errorf(ir.CodeBacklogFull, "%d bytes of history wait for the archive, the limit is %d; run `hopgate archive` or `hopgate archive detach`, and the source will resend the message",
		g.history.Size(), g.getHistoryLimit())
}

func (g *Gateway) moveArchiveCursor(client *registry.Client, archive *ir.Archive) *ir.Error {
	index, owner, offset := archive.Index, g.state.ArchiveOwner, g.restore.GetLogOffset()
	switch {
	case !client.Administrator:
		return ir.Errorf(ir.CodeUnauthorized, "only an administrator may move the archive cursor")
	case owner != "" && archive.ID != owner && !archive.ReplacesOwner:
		return ir.Errorf(ir.CodeInvalidArgument, "the archive cursor belongs to archive %q, which would lose history; "+
			"continue that archive, or replace it with `hopgate archive --take-over`", owner)
	case index >= offset+g.history.Next():
		return ir.Errorf(ir.CodeInvalidArgument, "history record %d does not exist; the last is %d",
			index, offset+g.history.Next()-1)
	}
	if archive.ID != owner { // The new owner may lack records that the previous one has.
		g.state.ArchiveOwner, g.state.ArchiveCursor = archive.ID, 0
	}
	// An index below offset is from before a restore, and says nothing about the records that the ledger has now.
	g.state.ArchiveCursor = max(g.state.ArchiveCursor, index-min(index, offset)+1)
	g.restore.EndArchiveWait()
	return nil
}

func (g *Gateway) removeArchiveCursor(client *registry.Client) *ir.Error {
	if !client.Administrator {
		return ir.Errorf(ir.CodeUnauthorized, "only an administrator may remove the archive cursor")
	}
	g.state.ArchiveOwner, g.state.ArchiveCursor = "", 0
	g.restore.EndArchiveWait()
	return nil
}
