package collections

import "github.com/fallowmere/hopgate/ir"

// StreamIndex maps streams to values. It is for streams that have one ledger in common, and mostly one application
// for each other ledger: such a stream is in an array, and costs no hash. The zero value is empty.
type StreamIndex[V any] struct {
	// slots has the first stream for each result of getSlotIndex, and others has the rest.
	slots  []streamSlot[V]
	others map[ir.Stream]*V
}

type streamSlot[V any] struct {
	stream ir.Stream
	value  *V
}

func getSlotIndex(stream ir.Stream) int { return int(stream.Source ^ stream.Destination) }

// Get returns the value of stream, or nil.
func (s *StreamIndex[V]) Get(stream ir.Stream) *V {
	if index := getSlotIndex(stream); index < len(s.slots) && s.slots[index].stream == stream {
		return s.slots[index].value
	}
	return s.others[stream]
}

// Add sets the value, which is not nil, of a stream that has none.
func (s *StreamIndex[V]) Add(stream ir.Stream, value *V) {
	index := getSlotIndex(stream)
	s.slots = append(s.slots, make([]streamSlot[V], max(index+1-len(s.slots), 0))...)
	if s.slots[index].value == nil {
		s.slots[index] = streamSlot[V]{stream, value}
		return
	}
	if s.others == nil {
		s.others = map[ir.Stream]*V{}
	}
	s.others[stream] = value
}
