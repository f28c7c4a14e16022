package gateway

import (
	"cmp"

	"github.com/fallowmere/hopgate/internal/inspect"
	"github.com/fallowmere/hopgate/internal/share"
	"github.com/fallowmere/hopgate/internal/wire"
	"github.com/fallowmere/hopgate/ir"
)

// waitingTable stores, within quotas, the verified messages that cannot be decided yet.
type waitingTable struct {
	*blockContext
	state        *waitingState
	inStreams    *inStreamTable
	acknowledger *acknowledger
}

type waitingState struct {
	// EarlyBytes has, per source, the size of the messages that wait for a predecessor.
	EarlyBytes map[ir.LedgerID]*share.Quota
}

const (
	// maxDrainedPerBlock bounds the waiting messages that one loop of a block decides.
	maxDrainedPerBlock = 1024
	// hopWork is the work of checking a stored hop again. Packets of one batch share its signature checks.
	hopWork = messageWork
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
	Early, Deferred sequenceSet
	// Awaited holds the predecessors of Early.
	Awaited sequenceSet
	// Ready holds the messages to examine next, which include all of waitBudget.
	Ready sequenceSet
	// Records has the messages of Early, Deferred and Ready.
	Records waitingRecords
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

// recheckAll schedules every waiting message, for verdicts that were added without a decision.
func (w *waitingSets) recheckAll() {
	w.Ready.Or(&w.Early.Bitmap)
	w.Ready.Or(&w.Deferred.Bitmap)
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
func (t *waitingTable) loadWaiting(stream *inStream, sequence uint64) *waitingMessage {
	reason := stream.Waiting.getReason(sequence)
	if reason == 0 {
		return nil
	}
	record := stream.Waiting.Records.getRecord(sequence)
	reader := wire.NewReader(record)
	owner := string(reader.Blob())
	packet, err := ir.DecodeStoredPacket(t.network, reader.Rest())
	checkStored(err)
	header, err := ir.DecodeHeader(packet.Header)
	checkStored(err)
	return &waitingMessage{reason: reason, owner: owner, size: uint64(len(record)), packet: packet, header: header}
}

// getWaitingQuota returns the quota of the stream's source for early messages, and otherwise that of its application.
func (t *waitingTable) getWaitingQuota(stream ir.Stream, reason waitReason) (quota *share.Quota, limit uint64) {
	if reason != waitPredecessor {
		return &t.applications[stream.Application].state.Deferrals.Bytes, t.limits.DeferredBytes
	}
	return openEntry(&t.state.EarlyBytes, stream.Source), t.limits.EarlyBytes
}

// storeWaiting keeps a verified message that has waited since the given time.
func (t *waitingTable) storeWaiting(
	stream *inStream, packet *ir.Packet, header *ir.Header, reason waitReason, since ir.Time,
) *ir.Error {
	t.acknowledger.reportDeferral(stream, &packet.Attempt, header, reason)
	owner := t.getInboundOwner(header)
	record := ir.AppendStoredPacket(wire.AppendBytes(nil, owner), packet)
	quota, limit := t.getWaitingQuota(stream.Stream, reason)
	if !quota.Allows(owner, uint64(len(record)), limit) {
		awaited := "application " + header.ID.Application
		if reason == waitPredecessor {
			awaited = "a predecessor"
		}
		return ir.Errorf(ir.CodeBacklogFull,
			"%d bytes from %s wait for %s, its share of the limit is %d; the source will resend the message",
			quota.Used[owner], owner, awaited, quota.GetShare(owner, limit))
	}
	quota.Add(owner, uint64(len(record)))
	sequence := header.ID.Sequence
	stream.Waiting.Records.addRecord(sequence, record)
	switch reason {
	case waitPredecessor:
		stream.Waiting.Early.Add(sequence)
		stream.Waiting.Awaited.Add(header.Extension.Predecessor)
		t.getStalledChannel(header).addMessage(header, since)
	case waitApplication:
		stream.Waiting.Deferred.Add(sequence)
		t.applications[header.ID.Application].state.Deferrals.Messages.addItem(t.head.Time)
		t.storeDeferralReason(header.ID)
	case waitBudget:
		stream.Waiting.Ready.Add(sequence)
	}
	return nil
}

// removeWaiting undoes storeWaiting. It returns since when an early message's channel was stalled, or 0.
func (t *waitingTable) removeWaiting(stream *inStream, message *waitingMessage) (stalledSince ir.Time) {
	sequence := message.header.ID.Sequence
	quota, _ := t.getWaitingQuota(stream.Stream, message.reason)
	quota.Release(message.owner, message.size)
	t.work.addWork(int(stream.Waiting.Records.removeRecord(sequence, message.size)))
	stream.Waiting.Ready.Remove(sequence)
	if stream.Waiting.Deferred.CheckedRemove(sequence) {
		t.applications[stream.Stream.Application].state.Deferrals.Messages.Count--
		t.store.Delete(getMessageKey(prefixDeferralReason, stream.Stream, sequence))
	}
	if !stream.Waiting.Early.CheckedRemove(sequence) {
		return 0
	}
	stream.Waiting.Awaited.Remove(message.header.Extension.Predecessor)
	return t.getStalledChannel(&message.header).removeMessage(&message.header)
}

// receiveUndecided decides or stores a new attempt. It replaces a stored one, because its evidence is fresher.
func (r *receiver) receiveUndecided(stream *inStream, packet *ir.Packet, header *ir.Header) *ir.Error {
	since := r.head.Time
	if stored := r.waiting.loadWaiting(stream, header.ID.Sequence); stored != nil {
		since = cmp.Or(r.waiting.removeWaiting(stream, stored), since)
	}
	reason, err := r.tryDecision(stream, packet, header)
	if reason == 0 {
		return err
	}
	return r.waiting.storeWaiting(stream, packet, header, reason, since)
}

// checkStoredPacket checks a waiting message's chain again, because a key may have been revoked since.
func (r *receiver) checkStoredPacket(packet *ir.Packet, header *ir.Header) *ir.Error {
	r.work.addWork(messageWork + len(packet.Payload) + hopWork*len(packet.Hops()))
	r.block.batch.AddVerifiedPacket(packet)
	_, err := r.block.batch.CheckChain(packet, r.head.Ledger)
	if err != nil {
		return err
	}
	return cmp.Or(r.checkSourceRestored(header.ID.Source), r.checkAttemptIncarnation(packet, header.ID.Source))
}

// resumeWaiting examines a waiting message again, and reports whether its reason to wait has ended.
func (r *receiver) resumeWaiting(stream *inStream, sequence uint64) bool {
	message := r.waiting.loadWaiting(stream, sequence)
	stream.Waiting.Ready.Remove(sequence)
	var reason waitReason
	err := r.checkStoredPacket(message.packet, &message.header)
	if err == nil && stream.Decided.get(sequence) == 0 {
		reason, err = r.tryDecision(stream, message.packet, &message.header)
	}
	if reason == message.reason {
		if reason == waitApplication {
			r.waiting.storeDeferralReason(message.header.ID)
		}
		return false
	}
	r.waiting.removeWaiting(stream, message)
	if reason != 0 {
		err = r.waiting.storeWaiting(stream, message.packet, &message.header, reason, r.head.Time)
	}
	if err != nil {
		r.refusals.refusePacket(message.packet, &message.header, err)
	}
	return true
}

// drainWaiting examines the waiting messages whose turn has come. The first stream rotates, so all share the budget.
func (r *receiver) drainWaiting() {
	defer r.work.setClass(r.work.setClass(workWaiting))
	r.retryDeferredMessages()
	r.drainChannelsV1()
	remaining := maxDrainedPerBlock
	for index := range r.inStreams.state.InStreams {
		stream := getRotated(r.inStreams.state.InStreams, index, r.head.Height)
		for ; !stream.Waiting.Ready.IsEmpty() && remaining > 0 && !r.work.isSpent(); remaining-- {
			r.resumeWaiting(stream, stream.Waiting.Ready.Minimum())
		}
	}
}

// describeWaiting completes the status of an undecided message.
func (r *receiver) describeWaiting(stream *inStream, sequence uint64, status *inspect.DestinationStatus) {
	message := r.waiting.loadWaiting(stream, sequence)
	if message == nil {
		r.describeEarlyV1(stream.Stream, sequence, status)
		return
	}
	status.Packet = message.packet
	switch message.reason {
	case waitPredecessor:
		status.BlockerSequence, status.WaitsFor = r.getStalledChannel(&message.header).findGap()
	case waitApplication:
		status.DeferralReason = string(r.store.Get(getMessageKey(prefixDeferralReason, stream.Stream, sequence)))
	case waitBudget:
		status.DeferralReason = "earlier messages have used the block's work budget"
	}
}
