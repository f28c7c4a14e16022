package gateway

import (
	"github.com/fallowmere/hopgate/internal/gateway/block"
	"github.com/fallowmere/hopgate/internal/gateway/persist"
)

// A stream's queue may hold twice the unsettled messages and bytes, plus this slack.
const spillSlackCount, spillSlackBytes = 1024, 64 << 20

// releaseSettled frees the queue's settled messages. A few old unsettled messages must not pin all
// later ones, so they spill to keys, as many per block as the budget allows.
//
// Where a message is stored must affect no result, which is why this work has a class of its own. The
// budget can then also apply to a replayed block of rules version 1, whose commit could be too large.
func (g *Gateway) releaseSettled(stream *outStream) {
	defer g.block.Work.SetClass(g.block.Work.SetClass(block.WorkSpill))
	records := stream.messages.records
	persist.ReleaseAndPrefetch(records, stream.messages.getIndex(stream.Settled.Watermark+1))
	maxLength := 2*stream.countUnsettled() + spillSlackCount
	maxSize := 2*g.state.Shares.Backlog.GetBound(stream.Stream.Destination, g.state.BacklogBytes) + spillSlackBytes
	first, size := records.First(), records.Size()
	isExcessive := func() bool { return records.Next()-first > maxLength || size > maxSize }
	for ; isExcessive() && g.block.Work.GetUsed() < block.WorkLimits[block.WorkSpill]; first++ {
		sequence := stream.messages.getSequence(first)
		isUnsettled := stream.Settled.Get(sequence) == 0
		g.block.Work.AddWork(block.KeyWork / 8)
		if isUnsettled || size > maxSize {
			record := records.Read(first)
			g.block.Work.AddWork(block.KeyWork + len(record))
			size -= uint64(len(record))
			if isUnsettled {
				g.block.Store.Set(persist.GetMessageKey(persist.PrefixSpilled, stream.Stream, sequence), record)
			}
		}
	}
	stream.IsSpilling = isExcessive()
	persist.ReleaseAndPrefetch(records, first)
}
