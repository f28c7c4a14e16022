package destination

import (
	"cmp"

	"github.com/fallowmere/hopgate/internal/gateway/block"
	"github.com/fallowmere/hopgate/internal/gateway/collections"
	"github.com/fallowmere/hopgate/internal/gateway/persist"
	"github.com/fallowmere/hopgate/internal/gateway/seqset"
	"github.com/fallowmere/hopgate/internal/gateway/streamrules"
	"github.com/fallowmere/hopgate/internal/inspect"
	"github.com/fallowmere/hopgate/internal/share"
	"github.com/fallowmere/hopgate/internal/wire"
	"github.com/fallowmere/hopgate/ir"
)

// waitReason says why a verified message is still undecided. Zero means that it does not wait.
type waitReason uint8

const (
	// waitPredecessor is an early message: it follows an undecided one on an ordered channel.
	waitPredecessor waitReason = 1 + iota
	// waitApplication is a message that its application has deferred.
	waitApplication
	// waitBudget is a message for which the block had no work left.
	waitBudget
)

// waitingSets is the in-memory index of a stream's waiting messages, so that a message which meets
// none of them costs no key lookup. A waiting message is only a cache of an attempt: the source
// repeats one that is dropped.
type waitingSets struct {
	// Early and Deferred hold the messages of waitPredecessor and waitApplication.
	Early, Deferred seqset.Set
	// Awaited holds the predecessors of Early.
	Awaited seqset.Set
	// Ready holds the messages to examine next, which include all of waitBudget.
	Ready seqset.Set
}

func (w *waitingSets) getReason(sequence uint64) waitReason {
	switch {
	case w.Early.Contains(sequence):
		return waitPredecessor
	case w.Deferred.Contains(sequence):
		return waitApplication
	case w.Ready.Contains(sequence):
		return waitBudget
	}
	return 0
}

// markReady schedules the waiting message with sequence.
func (d *Destination) markReady(stream *inStream, sequence uint64) {
	stream.Waiting.Ready.Add(sequence)
	d.mayHaveReady = true
}

// recheckWaiting schedules every waiting message of stream, for verdicts that were added without a decision.
func (d *Destination) recheckWaiting(stream *inStream) {
	stream.Waiting.Ready.Or(&stream.Waiting.Early)
	stream.Waiting.Ready.Or(&stream.Waiting.Deferred)
	d.mayHaveReady = true
}

// waitingMessage is a stored attempt. It counts size bytes against owner's share of a quota.
type waitingMessage struct {
	reason waitReason
	owner  string
	size   uint64
	packet *ir.Packet
	header ir.Header
}

// loadWaiting returns the waiting message with sequence, or nil.
func (d *Destination) loadWaiting(stream *inStream, sequence uint64) *waitingMessage {
	reason := stream.Waiting.getReason(sequence)
	if reason == 0 {
		return nil
	}
	record := d.block.Store.Get(persist.GetMessageKey(persist.PrefixWaiting, stream.Stream, sequence))
	reader := wire.NewReader(record)
	owner := string(reader.Blob())
	packet, err := ir.DecodeStoredPacket(d.block.Network, reader.Rest())
	persist.CheckStored(err)
	header, err := ir.DecodeHeader(packet.Header)
	persist.CheckStored(err)
	return &waitingMessage{reason: reason, owner: owner, size: uint64(len(record)), packet: packet, header: header}
}

// getWaitingQuota returns the quota of the stream's source for early messages, and otherwise that of its application.
func (d *Destination) getWaitingQuota(stream ir.Stream, reason waitReason) (quota *share.Quota, limit uint64) {
	if reason != waitPredecessor {
		return d.host.Find(stream.Application).GetDeferredBytes(), d.block.Limits.DeferredBytes
	}
	return collections.OpenEntry(&d.state.EarlyBytes, stream.Source), d.block.Limits.EarlyBytes
}

// storeWaiting keeps a verified message that has waited since the given time.
func (d *Destination) storeWaiting(
	stream *inStream, packet *ir.Packet, header *ir.Header, reason waitReason, since ir.Time,
) *ir.Error {
	d.reportDeferral(stream, &packet.Attempt, header, reason)
	owner := d.block.GetInboundOwner(header)
	record := ir.AppendStoredPacket(wire.AppendBytes(nil, owner), packet)
	quota, limit := d.getWaitingQuota(stream.Stream, reason)
	if !quota.Allows(owner, uint64(len(record)), limit) {
		d.reportDrop(stream, packet.Attempt, header.ID.Sequence)
		awaited := "application " + header.ID.Application
		if reason == waitPredecessor {
			awaited = "a predecessor"
		}
		return ir.Errorf(ir.CodeBacklogFull,
			"%d bytes from %s wait for %s, its share of the limit is %d; the source will resend the message",
			quota.Used.Get(owner), owner, awaited, quota.GetShare(owner, limit))
	}
	quota.Add(owner, uint64(len(record)))
	sequence := header.ID.Sequence
	d.reportStorage(stream, &packet.Attempt, sequence)
	d.block.Store.Set(persist.GetMessageKey(persist.PrefixWaiting, stream.Stream, sequence), record)
	switch reason {
	case waitPredecessor:
		d.earlyCount++
		stream.Waiting.Early.Add(sequence)
		stream.Waiting.Awaited.Add(header.Extension.Predecessor)
		d.getStalledChannel(header).addMessage(header, since)
	case waitApplication:
		stream.Waiting.Deferred.Add(sequence)
		d.host.Find(header.ID.Application).AddDeferredMessage(d.block.Time)
		d.storeDeferralReason(header.ID)
	case waitBudget:
		d.markReady(stream, sequence)
	}
	return nil
}

// removeWaiting undoes storeWaiting. It returns since when an early message's channel was stalled, or 0.
func (d *Destination) removeWaiting(stream *inStream, message *waitingMessage) (stalledSince ir.Time) {
	sequence := message.header.ID.Sequence
	quota, _ := d.getWaitingQuota(stream.Stream, message.reason)
	quota.Release(message.owner, message.size)
	d.block.Store.Delete(persist.GetMessageKey(persist.PrefixWaiting, stream.Stream, sequence))
	stream.Waiting.Ready.Remove(sequence)
	if stream.Waiting.Deferred.CheckedRemove(sequence) {
		d.host.Find(stream.Stream.Application).RemoveDeferredMessage()
		d.block.Store.Delete(persist.GetMessageKey(persist.PrefixDeferralReason, stream.Stream, sequence))
	}
	if !stream.Waiting.Early.CheckedRemove(sequence) {
		return 0
	}
	stream.Waiting.Awaited.Remove(message.header.Extension.Predecessor)
	return d.getStalledChannel(&message.header).removeMessage(&message.header)
}

// receiveUndecided decides or stores a new attempt. It replaces a stored one, because its evidence is fresher.
func (d *Destination) receiveUndecided(stream *inStream, packet *ir.Packet, header *ir.Header) *ir.Error {
	since := d.block.Time
	if stored := d.loadWaiting(stream, header.ID.Sequence); stored != nil {
		since = cmp.Or(d.removeWaiting(stream, stored), since)
	}
	reason, err := d.tryDecision(stream, packet, header)
	if reason == waitPredecessor && d.block.HasRulesV4() && d.resumeReady(stream) {
		reason, err = d.tryDecision(stream, packet, header)
	}
	return cmp.Or(err, d.storeOrDrop(stream, packet, header, reason, since, false))
}

// storeOrDrop ends the examination of a message that is not stored now, and that was stored until then if wasStored.
// It stores one that has a reason to wait. No other function lets go of a message without an outcome, and this one
// always tells the source, which gives a stored message no timeout.
func (d *Destination) storeOrDrop(
	stream *inStream, packet *ir.Packet, header *ir.Header, reason waitReason, since ir.Time, wasStored bool,
) *ir.Error {
	if reason != 0 {
		return d.storeWaiting(stream, packet, header, reason, since)
	}
	switch verdict := stream.Decided.Get(header.ID.Sequence); {
	case verdict != 0 && verdict != ir.VerdictUnknown, !d.block.HasRulesV5(), d.block.HasRulesV1():
	case wasStored && streamrules.HasRulesV5(d.block, stream.Stream):
		d.reportAbsence(stream, packet.Attempt.Path, header.ID.Sequence)
	case !streamrules.IsOrderedV1(header): // Its channel has stored it, or it times out.
		d.reportDrop(stream, packet.Attempt, header.ID.Sequence)
	}
	return nil
}

// resumeReady examines the ready messages of stream before the end of the block, and reports whether there was one.
// The resend that fills a gap precedes the successors of the stored messages, which a full quota would drop.
func (d *Destination) resumeReady(stream *inStream) (hasResumed bool) {
	defer d.block.Work.SetClass(d.block.Work.SetClass(block.WorkWaiting))
	for ; !stream.Waiting.Ready.IsEmpty() && !d.block.Work.IsSpent(); hasResumed = true {
		d.resumeWaiting(stream, stream.Waiting.Ready.Minimum())
	}
	return hasResumed
}

// checkStoredPacket checks a waiting message's chain again, because a key may have been revoked since.
func (d *Destination) checkStoredPacket(packet *ir.Packet, header *ir.Header) *ir.Error {
	d.block.Work.AddWork(block.MessageWork + len(packet.Payload) + block.HopWork*len(packet.Hops()))
	d.block.Batch.AddVerifiedPacket(packet)
	_, err := d.block.Batch.CheckChain(packet, d.block.LedgerID)
	if err != nil {
		return err
	}
	return cmp.Or(d.restore.CheckSourceRestored(header.ID.Source),
		d.restore.CheckAttemptIncarnation(packet, header.ID.Source))
}

// resumeWaiting examines a waiting message again, and reports whether its reason to wait has ended.
func (d *Destination) resumeWaiting(stream *inStream, sequence uint64) bool {
	message := d.loadWaiting(stream, sequence)
	stream.Waiting.Ready.Remove(sequence)
	var reason waitReason
	err := d.checkStoredPacket(message.packet, &message.header)
	if err == nil && stream.Decided.Get(sequence) == 0 {
		reason, err = d.tryDecision(stream, message.packet, &message.header)
	}
	if reason == message.reason {
		if reason == waitApplication {
			d.storeDeferralReason(message.header.ID)
		}
		return false
	}
	d.removeWaiting(stream, message)
	if err = cmp.Or(err, d.storeOrDrop(stream, message.packet, &message.header, reason, d.block.Time, true)); err != nil {
		d.block.RefusePacket(message.packet, &message.header, err)
	}
	return true
}

// DrainWaiting examines the waiting messages whose turn has come. The first stream rotates, so all share the budget.
func (d *Destination) DrainWaiting() {
	defer d.block.Work.SetClass(d.block.Work.SetClass(block.WorkWaiting))
	d.retryDeferredMessages()
	d.drainChannelsV1()
	if d.mayHaveReady = d.hasReady(); !d.mayHaveReady {
		return
	}
	remaining, limit := cmp.Or(d.block.Bounds.DrainedPerBlock, block.MaxDrainedPerBlock), block.WorkLimits[block.WorkWaiting]
	if d.block.HasRulesV3() {
		// While a channel has early messages, each arrival is early too, so more must leave than arrive. Those
		// arrivals have left their budget of execution unused.
		remaining += 2 * d.earlyCount
		limit += d.block.Work.GetUnused(block.WorkExecution)
	}
	for index := range d.state.InStreams {
		stream := collections.GetRotated(d.state.InStreams, index, d.block.Height)
		for ; !stream.Waiting.Ready.IsEmpty() && remaining > 0 && !d.block.Work.HasReached(limit); remaining-- {
			d.resumeWaiting(stream, stream.Waiting.Ready.Minimum())
		}
	}
}

// describeWaiting completes the status of an undecided message.
func (d *Destination) describeWaiting(stream *inStream, sequence uint64, status *inspect.DestinationStatus) {
	message := d.loadWaiting(stream, sequence)
	if message == nil {
		d.describeEarlyV1(stream.Stream, sequence, status)
		return
	}
	status.Packet = message.packet
	switch message.reason {
	case waitPredecessor:
		status.BlockerSequence, status.WaitsFor = d.getStalledChannel(&message.header).findGap()
	case waitApplication:
		status.DeferralReason = string(d.block.Store.Get(persist.GetMessageKey(persist.PrefixDeferralReason,
			stream.Stream, sequence)))
	case waitBudget:
		status.DeferralReason = "earlier messages have used the block's work budget"
	}
}
