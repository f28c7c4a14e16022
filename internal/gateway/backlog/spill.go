package backlog

import (
	"github.com/fallowmere/hopgate/internal/gateway/block"
	"github.com/fallowmere/hopgate/internal/gateway/persist"
)

// A stream's queue may hold twice the unsettled messages and bytes, plus this slack.
const spillSlackCount, spillSlackBytes = 1024, 64 << 20

// ReleaseSettled frees the queue's settled messages. A few old unsettled messages must not pin all
// later ones, so they spill to keys, as many per block as the budget allows.
//
// Where a message is stored must affect no result, which is why this work has a class of its own. The
// budget can then also apply to a replayed block of rules version 1, whose commit could be too large.
func (s *SavedStream) ReleaseSettled(maxUnsettledBytes uint64) {
	defer s.block.Work.SetClass(s.block.Work.SetClass(block.WorkSpill))
	records := s.messages.records
	persist.ReleaseAndPrefetch(records, s.messages.getIndex(s.Settled.Watermark+1))
	maxLength := 2*s.CountUnsettled() + spillSlackCount
	maxSize := 2*maxUnsettledBytes + spillSlackBytes
	first, size := records.First(), records.Size()
	isExcessive := func() bool { return records.Next()-first > maxLength || size > maxSize }
	for ; isExcessive() && s.block.Work.GetUsed() < block.WorkLimits[block.WorkSpill]; first++ {
		sequence := s.messages.getSequence(first)
		isUnsettled := s.Settled.Get(sequence) == 0
		s.block.Work.AddWork(block.KeyWork / 8)
		if isUnsettled || size > maxSize {
			record := records.Read(first)
			s.block.Work.AddWork(block.KeyWork + len(record))
			size -= uint64(len(record))
			if isUnsettled {
				s.block.Store.Set(persist.GetMessageKey(persist.PrefixSpilled, s.Stream, sequence), record)
			}
		}
	}
	s.IsSpilling = isExcessive()
	persist.ReleaseAndPrefetch(records, first)
}
