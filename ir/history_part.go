package ir

import "github.com/fallowmere/hopgate/internal/wire"

// historyPart holds the packets of consecutive decisions: as a bundle, or as positions in the delivery that brought
// them. A delivery needs no new Merkle proofs, and a ledger's log has every byte of it already.
type historyPart struct {
	bundle   []byte
	delivery *Delivery
	packets  []*Packet
}

func (p *Packet) getLastHop() *Hop { return p.hops[max(p.hopCount, 1)-1] }

// isMostOf reports whether selected has three quarters of the number of all, and of their bytes.
func isMostOf(selected, all []*Packet) bool {
	sumSizes := func(packets []*Packet) (size int) {
		for _, packet := range packets {
			size += len(packet.Header) + len(packet.Payload) + packet.GetEvidenceSize()
		}
		return size
	}
	if len(selected) >= len(all) {
		return len(selected) == len(all)
	}
	return 4*len(selected) >= 3*len(all) && 4*sumSizes(selected) >= 3*sumSizes(all)
}

// splitHistory returns the parts for the decisions of h, and whether any is a delivery.
func (e *Encoder) splitHistory(h *History) (parts []historyPart, hasDelivery bool) {
	packets, arrivals := make([]*Packet, len(h.Decisions)), make(map[*Hop]*Arrival, len(h.Arrivals))
	for index, decision := range h.Decisions {
		packets[index] = decision.Packet
	}
	for _, arrival := range h.Arrivals {
		if arrival.Hop.ReceivedAt == h.Checkpoint.Time {
			arrivals[arrival.Hop] = arrival
		}
	}
	addBundles := func(packets []*Packet) {
		for _, bundle := range e.splitBundles(packets) {
			parts = append(parts, historyPart{bundle: bundle.Encoded})
		}
	}
	addedCount := 0
	for start, end := 0, 0; start < len(packets); start = end {
		hop := packets[start].getLastHop()
		for end < len(packets) && packets[end].getLastHop() == hop {
			end++
		}
		if arrival := arrivals[hop]; arrival != nil && isMostOf(packets[start:end], arrival.Packets) {
			addBundles(packets[addedCount:start])
			parts = append(parts, historyPart{delivery: arrival.delivery, packets: packets[start:end]})
			e.sources = append(e.sources, arrival.delivery.Body)
			addedCount = end
		}
	}
	addBundles(packets[addedCount:])
	return parts, addedCount > 0
}

// appendEncoding appends a bundle, or an empty one followed by a delivery and the positions of the packets.
func (p *historyPart) appendEncoding(buffer []byte) []byte {
	if buffer = wire.AppendBytes(buffer, p.bundle); p.delivery == nil {
		return buffer
	}
	buffer = wire.AppendUint(p.delivery.Append(buffer), len(p.packets))
	for _, packet := range p.packets {
		buffer = wire.AppendUint(buffer, int(packet.leafIndices[packet.hopCount-1]))
	}
	return buffer
}

// readPart returns the packets of one historyPart, and adds its delivery to h.Arrivals.
func (h *History) readPart(network Hash, reader *wire.Reader) ([]*Packet, error) {
	if bundle := reader.Bytes(MaxBatchSize); len(bundle) > 0 {
		return DecodeBundle(network, bundle)
	}
	delivery := LinkedFormat.readDeliveryTransaction(reader)
	if reader.Err() != nil {
		return nil, reader.Err()
	}
	arrival, err := delivery.Open(network, h.Checkpoint.Time)
	if err != nil {
		return nil, err
	}
	if arrival.BodyErr != nil {
		return nil, arrival.BodyErr
	}
	h.Arrivals = append(h.Arrivals, &arrival)
	packets := make([]*Packet, reader.Bounded(uint64(len(arrival.Packets))))
	for index := range packets {
		packets[index] = arrival.Packets[reader.Bounded(uint64(len(arrival.Packets)-1))]
	}
	return packets, reader.Err()
}
