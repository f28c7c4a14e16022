package ir

import "iter"

// StoredCovers maps the covers in a ledger's latest history records to the indices of those records, so that the
// blocks of one log entry store each cover once. It is replicated state. Clearing it only repeats covers.
type StoredCovers map[Hash]uint64

// AttachCovers sets Covers and CoverDistance of history, which will be the record at index.
func (s *StoredCovers) AttachCovers(history *History, index uint64) {
	var previous [MaxHops]*Cover
	for _, decision := range history.Decisions {
		for position, hop := range decision.Packet.Hops() {
			if hop.Cover == nil || hop.Cover == previous[position] {
				continue
			}
			previous[position] = hop.Cover
			if storedAt, ok := (*s)[hop.Cover.getID()]; ok {
				history.CoverDistance = max(history.CoverDistance, index-storedAt)
				continue
			}
			if *s == nil {
				*s = StoredCovers{}
			}
			(*s)[hop.Cover.getID()], history.Covers = index, append(history.Covers, hop.Cover)
		}
	}
}

// HistoryReader returns a ledger's encoded history record at index, or nil if it is pruned.
type HistoryReader func(index uint64) ([]byte, error)

// ListCovers yields the covers that the hops of h, the record at index, may have. It ends after an error.
func (h *History) ListCovers(index uint64, readRecord HistoryReader) iter.Seq2[*Cover, error] {
	return func(yield func(*Cover, error) bool) {
		for covers, distance := h.Covers, uint64(1); ; distance++ {
			for _, cover := range covers {
				if !yield(cover, nil) {
					return
				}
			}
			if distance > h.CoverDistance || distance >= index {
				return
			}
			encoded, err := readRecord(index - distance)
			if covers = nil; err == nil && encoded != nil {
				covers, err = DecodeHistoryCovers(encoded)
			}
			if err != nil {
				yield(nil, err)
				return
			}
		}
	}
}
