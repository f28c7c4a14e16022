package gateway

import (
	"maps"
	"slices"

	"github.com/fallowmere/hopgate/internal/gateway/streamrules"
	"github.com/fallowmere/hopgate/internal/inspect"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// restoreState is what the start of the ledger's current incarnation left to do and to report.
type restoreState struct {
	// Time is 0 in incarnation 0.
	Time ir.Time
	// IsScoped is set by a restore under rules version 4, after which no date admits a write. The next three fields are 0 then.
	IsScoped bool `json:",omitempty"`
	// MaxWallTime is the wall clocks' time at the restore if block time was behind them, or else 0. The lost
	// blocks may have accepted that step.
	MaxWallTime ir.Time `json:",omitempty"`
	// WallTime is MaxWallTime, or less while the clocks contradict it.
	WallTime ir.Time `json:",omitempty"`
	// SteppedTime is Time plus the forward steps of block time since then, or 0 if there was none.
	SteppedTime ir.Time `json:",omitempty"`
	// CursorOffset is added to the queue indices of each app.CursorProvider.
	CursorOffset uint64
	// LogOffset is added to the indices of the event log, the history and the refusal log outside this package.
	LogOffset uint64 `json:",omitempty"`
	// AwaitsArchive is set from a restore without an archive cursor until one is set or removed.
	AwaitsArchive bool `json:",omitempty"`
	// PendingSources are the ledgers whose ir.StreamEnds have not arrived. None of their messages is decided.
	PendingSources []ir.LedgerID
	// UnknownRanges includes those of earlier restores.
	UnknownRanges []inspect.SequenceRange
	Unreconciled  unreconciledOwners `json:",omitzero"`
}

// endIncarnation stops the rest of the block if next restores this ledger. The lost blocks cannot have
// had messages from ledgers that are added after next.
func (g *Gateway) endIncarnation(next *registry.Registry) {
	id := g.block.LedgerID
	if next.GetLedger(id).Incarnation == g.current.nextRegistry.GetLedger(id).Incarnation {
		return
	}
	g.block.IsIncarnationEnded = true
	g.state.Restore.Time, g.state.Restore.PendingSources = g.block.Time, nil
	g.state.Restore.IsScoped = next.GetLedger(id).HasRulesV4()
	g.state.Restore.resetMaxLostTime(next.GetLedger(id), g.current.clockLag)
	for _, source := range next.Records().Ledgers {
		if source.ID != id {
			g.state.Restore.PendingSources = append(g.state.Restore.PendingSources, source.ID)
		}
	}
	g.state.Restore.Unreconciled = newUnreconciledOwners(next)
	g.skipLostMessages(next.GetLedger(id).Incarnation.GetOffset())
}

// startIncarnations handles each ledger whose incarnation has increased since the registry before.
func (g *Gateway) startIncarnations(before *registry.Registry) {
	g.dropRollbackEvidence()
	isRestored := g.block.IsIncarnationEnded
	if isRestored {
		g.state.Restore.CursorOffset = g.block.Ledger.Incarnation.GetOffset()
		g.skipLostBatches(g.block.Ledger.Incarnation.GetOffset())
		g.skipLostRecords()
	}
	for _, link := range g.state.Inbound {
		offset := g.getLinkOffset(link.Link)
		link.SkippedCount += offset - min(offset, link.getCursor())
	}
	for _, other := range g.block.Registry.Records().Ledgers {
		recorded := g.state.StreamEnds[other.ID].Incarnation
		if !g.block.HasRulesV3() {
			previous := before.GetLedger(other.ID)
			if previous == nil {
				continue
			}
			recorded = previous.Incarnation
		}
		// Ends that this ledger recorded before its own restore may lack the messages of lost blocks.
		if other.ID != g.block.LedgerID && (other.Incarnation > recorded || isRestored && other.Incarnation > 0) {
			g.recordStreamEnds(other.ID, other.Incarnation)
		}
	}
}

// skipLostRecords renumbers the logs, so that a reader's cursor into the lost blocks is reported as
// pruned. The archive may have moved since the backup, so the next archiver becomes the cursor's owner.
func (g *Gateway) skipLostRecords() {
	if restore := &g.state.Restore; g.block.HasRulesV3() {
		restore.LogOffset, g.state.ArchiveOwner = g.block.Ledger.Incarnation.GetOffset(), ""
		restore.AwaitsArchive = g.state.ArchiveCursor == 0
	}
}

// skipLostBatches empties the outboxes and moves them above offset. The sources resend what they held.
func (g *Gateway) skipLostBatches(offset uint64) {
	for _, link := range g.state.Outbound {
		// The cursor of a receiver that learned of the restore first may have moved the outbox already.
		last := link.batches.Next() - 1
		link.release(last + 1)
		link.SkippedCount += offset - min(offset, last)
	}
}

// skipLostMessages moves the outbound streams above offset.
func (g *Gateway) skipLostMessages(offset uint64) {
	restore := &g.state.Restore
	for _, stream := range g.state.OutStreams {
		if next := stream.messages.Next(); next <= offset {
			lost := inspect.SequenceRange{Stream: stream.Stream, First: next, Last: offset}
			restore.UnknownRanges = append(restore.UnknownRanges, lost)
			g.skipTo(stream, offset+1)
		}
	}
}

// getLinkOffset returns the sequence above which the batches of the sender's incarnation start.
func (g *Gateway) getLinkOffset(link ir.LinkID) uint64 {
	if profile := g.block.Registry.GetProfile(link); profile != nil {
		return profile.From.Incarnation.GetOffset()
	}
	return 0
}

// closeEarlierIncarnations lets the watermark pass the sequences that the source skipped, once the source has
// settled all that it kept of its earlier incarnations. No message of a lost block executes after that.
func (g *Gateway) closeEarlierIncarnations(stream *inStream, settled uint64) {
	if settled <= stream.Decided.Watermark {
		return
	}
	if offset := g.block.GetSequenceOffset(stream.Stream.Source, settled); offset > stream.Decided.Watermark {
		stream.markUnknown(offset + 1)
	}
}

// getStreamEnd returns the sequence of the next message of application to destination.
func (g *Gateway) getStreamEnd(destination ir.LedgerID, application string) uint64 {
	id := ir.Stream{Source: g.block.LedgerID, Destination: destination, Application: application}
	if stream := g.outStreams[id]; stream != nil {
		return stream.messages.Next()
	}
	return g.block.Ledger.Incarnation.GetOffset() + 1
}

func (g *Gateway) recordStreamEnds(destination ir.LedgerID, incarnation ir.Incarnation) {
	recorded := ir.StreamEnds{Source: g.block.LedgerID, Destination: destination, Incarnation: incarnation}
	for _, record := range g.block.Registry.Records().Applications {
		if next := g.getStreamEnd(destination, record.Name); next > 1 {
			recorded.Ends = append(recorded.Ends, ir.StreamEnd{Application: record.Name, Next: next})
		}
	}
	if g.state.StreamEnds == nil {
		g.state.StreamEnds = map[ir.LedgerID]ir.StreamEnds{}
	}
	g.state.StreamEnds[destination] = recorded
}

// GetStreamEnds implements linkquery.Server.
func (g *Gateway) GetStreamEnds(destination ir.LedgerID) ir.StreamEnds {
	return g.state.StreamEnds[destination]
}

// ListPendingSources implements linkquery.Server.
func (g *Gateway) ListPendingSources() []ir.LedgerID {
	return slices.Clone(g.state.Restore.PendingSources)
}

// checkStreamEnds refuses ends that this incarnation does not wait for.
func (g *Gateway) checkStreamEnds(ends *ir.StreamEnds) *ir.Error {
	switch {
	case ends.Destination != g.block.LedgerID || ends.Incarnation != g.block.Ledger.Incarnation:
		return ir.Errorf(ir.CodeWrongEndpoint, "the stream ends are for incarnation %d of %s",
			ends.Incarnation, g.block.Registry.GetLedgerName(ends.Destination))
	case !slices.Contains(g.state.Restore.PendingSources, ends.Source):
		return ir.Errorf(ir.CodeDuplicateBatch, "the stream ends of %s are known",
			g.block.Registry.GetLedgerName(ends.Source))
	}
	for _, end := range ends.Ends {
		if g.block.Registry.GetApplication(end.Application) == nil {
			return ir.Errorf(ir.CodeUnknownApplication, "application %q is unknown at registry revision %d",
				end.Application, g.block.Registry.Revision())
		}
		if end.Next > streamrules.MaxAdvancedSequence { // no source could advance its stream past it
			return ir.Errorf(ir.CodeSequenceGap, "sequence %d exceeds %d", end.Next, uint64(streamrules.MaxAdvancedSequence))
		}
	}
	return nil
}

// applyStreamEnds gives an unknown outcome to every message of the source that a lost block may have executed.
func (g *Gateway) applyStreamEnds(ends *ir.StreamEnds) *ir.Error {
	if err := g.checkStreamEnds(ends); err != nil {
		return err
	}
	restore := &g.state.Restore
	restore.PendingSources = slices.DeleteFunc(restore.PendingSources, func(id ir.LedgerID) bool {
		return id == ends.Source
	})
	for _, end := range ends.Ends {
		id := ir.Stream{Source: ends.Source, Destination: g.block.LedgerID, Application: end.Application}
		stream := g.openInStream(id)
		if first := stream.Decided.Watermark + 1; first < end.Next {
			lost := inspect.SequenceRange{Stream: stream.Stream, First: first, Last: end.Next - 1}
			restore.UnknownRanges = append(restore.UnknownRanges, lost)
			stream.markUnknown(end.Next)
		}
	}
	if g.block.HasRulesV3() {
		g.closeStalledChannelsV1(ends.Source)
	}
	return nil
}

// checkSourceRestored refuses the messages of source until its stream ends have arrived.
func (g *Gateway) checkSourceRestored(source ir.LedgerID) *ir.Error {
	if !slices.Contains(g.state.Restore.PendingSources, source) {
		return nil
	}
	return ir.Errorf(ir.CodeRolledBack,
		"%s was restored and waits for the stream ends of %s, which will resend the message",
		g.block.Ledger.Name, g.block.Registry.GetLedgerName(source))
}

func (g *Gateway) describeRestore() inspect.Restore {
	described := inspect.Restore{
		Incarnation: g.block.Ledger.Incarnation, Time: g.state.Restore.getMaxLostTime(),
		PendingSources: g.ListPendingSources(), UnknownRanges: slices.Clone(g.state.Restore.UnknownRanges),
		UnreconciledOwners: slices.Sorted(maps.Keys(g.state.Restore.Unreconciled.Channels)),
	}
	if g.state.Restore.IsScoped {
		described.UnreconciledKeyClients = slices.Sorted(maps.Keys(g.state.Restore.Unreconciled.Keys))
	}
	return described
}
