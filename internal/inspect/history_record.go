package inspect

import (
	"bytes"
	"slices"
	"sync"

	"github.com/fallowmere/hopgate/ir"
)

// The memory that decoding adds to a record: per decision its packet and its nodes in the outcome
// tree, and per hop of a packet its nodes in that hop's tree.
const decisionMemorySize, hopMemorySize = 600, 100

// HistoryRecord is a decoded history record, indexed for many lookups. It is safe for concurrent use.
type HistoryRecord struct {
	// MemorySize estimates the bytes that the record keeps allocated.
	MemorySize int
	// History must not be modified.
	History *ir.History

	// order has the decisions' indices, sorted by encoded header. A header starts with its ID.
	order          []int32
	getOutcomeTree func() (*ir.OutcomeTree, error)
}

// DecodeHistoryRecord decodes an ir.History. The result aliases encoded.
func DecodeHistoryRecord(network ir.Hash, encoded []byte) (*HistoryRecord, error) {
	history, err := ir.DecodeHistory(network, encoded)
	if err != nil {
		return nil, err
	}
	r := &HistoryRecord{
		MemorySize: len(encoded), History: history, order: make([]int32, len(history.Decisions)),
		getOutcomeTree: sync.OnceValues(history.BuildOutcomeTree),
	}
	for index, decision := range history.Decisions {
		r.order[index] = int32(index)
		r.MemorySize += decisionMemorySize + hopMemorySize*len(decision.Packet.Hops())
	}
	slices.SortFunc(r.order, func(a, b int32) int { return bytes.Compare(r.getHeader(a), r.getHeader(b)) })
	return r, nil
}

func (r *HistoryRecord) getHeader(index int32) []byte {
	return r.History.Decisions[index].Packet.Header
}

// findIndex is ir.History.Find in logarithmic time.
func (r *HistoryRecord) findIndex(id ir.MessageID) int {
	prefix, found := id.Append(nil), -1
	position, _ := slices.BinarySearchFunc(r.order, prefix, func(index int32, prefix []byte) int {
		return bytes.Compare(r.getHeader(index), prefix)
	})
	for _, index := range r.order[position:] {
		if !bytes.HasPrefix(r.getHeader(index), prefix) {
			break
		}
		if found < 0 || int(index) < found {
			found = int(index)
		}
	}
	return found
}
