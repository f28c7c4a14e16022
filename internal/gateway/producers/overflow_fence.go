package producers

import (
	"slices"

	"github.com/fallowmere/hopgate/internal/gateway/block"
	"github.com/fallowmere/hopgate/internal/gateway/persist"
	"github.com/fallowmere/hopgate/internal/wire"
	"github.com/fallowmere/hopgate/ir"
)

// From rules version 5 on, the fence of a channel that does not fit in its producer's record has a key of its own, so it
// covers no other channel. Such a fence counts as a part of its transaction's response, and is released with it.

// overflowMarkerCode marks the entry of a producer's record whose sequence is producer.lastOverflowSequence.
const overflowMarkerCode ir.Code = "overflow"

// transactionFences is the fences of a producer during one of its transactions.
type transactionFences struct {
	block       *block.Context
	producer    *producer
	transaction *ir.ClientTransaction
	// changed has the overflow fences that the transaction has added or extended, and changedIndexes their indexes by channel.
	changed        channelFences
	changedIndexes map[string]int
}

func getOverflowFenceKey(producerKey []byte, channel string) []byte {
	return append(persist.AddPrefix(persist.PrefixFence, producerKey), channel...)
}

func getOverflowListKey(producerKey []byte, sequence uint64) []byte {
	return persist.AppendOrdered(persist.AddPrefix(persist.PrefixFenceList, producerKey), sequence)
}

// loadOverflowFence returns a fence with sequence 0 if channel has none.
func loadOverflowFence(context *block.Context, p *producer, channel string) (fence channelFence) {
	context.Work.AddWork(block.KeyWork)
	if stored := context.Store.Get(getOverflowFenceKey(p.key, channel)); stored != nil {
		reader := wire.NewReader(stored)
		fence = channelFence{channel: channel, sequence: reader.Uint(), code: ir.Code(reader.Rest())}
	}
	return fence
}

// checkOperation refuses a send that a fence covers.
func (f *transactionFences) checkOperation(operation ir.Operation) *ir.Error {
	p, sequence := f.producer, f.transaction.Sequence
	if err := p.fences.checkOperation(operation, sequence); err != nil {
		return err
	}
	acknowledged := max(f.transaction.Acknowledged, p.acknowledged)
	send, isSend := operation.(*ir.Send)
	if len(f.changed) == 0 && p.lastOverflowSequence <= acknowledged || !isSend || !send.Ordered {
		return nil
	}
	channel := encodeFencedChannel(send)
	if index, isChanged := f.changedIndexes[channel]; isChanged {
		return f.changed[index].refuseOrderedSend(sequence)
	}
	fence := loadOverflowFence(f.block, p, channel)
	if fence.sequence <= acknowledged {
		return nil
	}
	err := fence.refuseOrderedSend(sequence)
	if fence.sequence == sequence {
		f.addOverflowFence(fence)
	}
	return err
}

// recordRefusal adds a fence if operation is an ordered send, or if a link's share refused it.
func (f *transactionFences) recordRefusal(operation ir.Operation, refusal *ir.Error) {
	send, isSend := operation.(*ir.Send)
	if !isSend || !send.Ordered && !refusal.IsLinkShareRefusal() {
		return
	}
	fence := newFence(f.transaction.Sequence, refusal)
	if f.block.HasRulesV5() && len(f.producer.fences) >= maxChannelFences && fence.code != linkShareFenceCode {
		fence.channel = encodeFencedChannel(send)
		f.addOverflowFence(fence)
	} else {
		f.producer.fences.addFence(fence, send)
	}
}

func (f *transactionFences) addOverflowFence(fence channelFence) {
	if f.changedIndexes == nil {
		f.changedIndexes = map[string]int{}
	}
	f.changedIndexes[fence.channel], f.changed = len(f.changed), append(f.changed, fence)
}

// getOverflowSize returns what fenceCount fences, whose channels are encoded in list, count against the share of responses.
func getOverflowSize(fenceCount int, list []byte) uint64 {
	return uint64(fenceCount*responseOverhead + 2*len(list))
}

// storeOverflowFences stores fences, which are those of the last transaction of p.
func (t *Table) storeOverflowFences(p *producer, fences channelFences) {
	if len(fences) == 0 {
		return
	}
	var list []byte
	for _, fence := range fences {
		t.block.Store.Set(getOverflowFenceKey(p.key, fence.channel), append(wire.AppendUint(nil, fence.sequence), fence.code...))
		list = wire.AppendBytes(list, fence.channel)
	}
	t.block.Store.Set(getOverflowListKey(p.key, p.last), list)
	t.block.Work.AddWork(len(fences)*block.KeyWork + len(list))
	size := getOverflowSize(len(fences), list)
	p.lastOverflowSequence, p.responseBytes = p.last, p.responseBytes+size
	t.shares.Responses.Add(p.sender, size)
}

// releaseOverflowFences deletes the fences of the transaction with sequence, except those that a later one has replaced.
func (t *Table) releaseOverflowFences(p *producer, sequence uint64) {
	if sequence > p.lastOverflowSequence {
		return
	}
	listKey, fenceCount := getOverflowListKey(p.key, sequence), 0
	list := slices.Clone(t.block.Store.Get(listKey))
	for reader := wire.NewReader(list); reader.Remaining() > 0; fenceCount++ {
		if fence := loadOverflowFence(t.block, p, string(reader.Blob())); fence.sequence == sequence {
			t.block.Store.Delete(getOverflowFenceKey(p.key, fence.channel))
		}
	}
	t.block.Store.Delete(listKey)
	t.block.Work.AddWork((1+fenceCount)*block.KeyWork + len(list))
	size := min(p.responseBytes, getOverflowSize(fenceCount, list)) // A response of rules version 1 was not counted.
	p.responseBytes -= size
	t.shares.Responses.Release(p.sender, size)
}
