package gateway

import (
	"github.com/fallowmere/hopgate/internal/statemachine"
)

// A stream's queue may hold twice the unsettled messages and bytes, plus this slack.
const spillSlackCount, spillSlackBytes = 1024, 64 << 20

// releaseSettled frees the queue's settled messages. A few old unsettled messages must not pin all
// later ones, so they spill to keys, as many per block as the budget allows.
//
// Where a message is stored must affect no result, which is why this work has a class of its own. The
// budget can then also apply to a replayed block of rules version 1, whose commit could be too large.
func (t *streamTable) releaseSettled(stream *outStream) {
	defer t.work.setClass(t.work.setClass(workSpill))
	records := stream.messages.records
	statemachine.ReleaseAndPrefetch(records, stream.messages.getIndex(stream.Settled.Watermark+1))
	maxLength := 2*stream.countUnsettled() + spillSlackCount
	maxSize := 2*t.state.BacklogShares.getBound(stream.Stream.Destination, t.state.BacklogBytes) + spillSlackBytes
	first, size := records.First(), records.Size()
	isExcessive := func() bool { return records.Next()-first > maxLength || size > maxSize }
	for ; isExcessive() && t.work.getUsed() < workLimits[workSpill]; first++ {
		sequence := stream.messages.getSequence(first)
		isUnsettled := stream.Settled.get(sequence) == 0
		t.work.addWork(keyWork / 8)
		if isUnsettled || size > maxSize {
			record := records.Read(first)
			t.work.addWork(keyWork + len(record))
			size -= uint64(len(record))
			if isUnsettled {
				t.store.Set(getMessageKey(prefixSpilled, stream.Stream, sequence), record)
			}
		}
	}
	stream.IsSpilling = isExcessive()
	statemachine.ReleaseAndPrefetch(records, first)
}
