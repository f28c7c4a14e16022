package ir

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"sync"

	"github.com/fallowmere/hopgate/internal/wire"
)

// RawBundle is the wire form of a list of packets, with each hop stored once. Nothing in it is
// checked. It is for converting proofs between formats and for building invalid evidence in tests.
type RawBundle struct {
	Hops    []RawHop
	Packets []RawPacket
}

// RawHop is the wire form of a Hop. Checkpoint.Root is not encoded.
type RawHop struct {
	Link       LinkID
	Sequence   uint64
	Checkpoint Checkpoint
	ReceivedAt Time
	Evidence   []byte
	// Proof is a checkpoint proof with one leaf position per packet that refers to the hop, in the packets' order.
	Proof []byte
}

// RawPacket is the wire form of a Packet.
type RawPacket struct {
	Header, Payload []byte
	Attempt         Attempt
	// HopIndices refers to RawBundle.Hops.
	HopIndices []int
	// Gaps tells forwarders how much of the ancestry of each passed hop, and of the next one, to pass on.
	Gaps [MaxHops]uint8
}

// hasGapsOffset is added to the number of a packet's hop indices if its gaps follow them.
const hasGapsOffset = MaxHops + 1

func (p *RawPacket) appendHops(buffer []byte) []byte {
	hopCount := len(p.HopIndices)
	var gaps []byte
	if p.Gaps != [MaxHops]uint8{} && hopCount < MaxHops {
		gaps, hopCount = p.Gaps[:hopCount+1], hopCount+hasGapsOffset
	}
	buffer = wire.AppendUint(buffer, hopCount)
	for _, hopIndex := range p.HopIndices {
		buffer = wire.AppendUint(buffer, hopIndex)
	}
	return append(buffer, gaps...)
}

// Encode returns the canonical encoding.
func (b *RawBundle) Encode() []byte { return b.Append(nil) }

// Append appends what Encode returns.
func (b *RawBundle) Append(buffer []byte) []byte {
	size := 8
	for index := range b.Hops {
		size += 40 + len(b.Hops[index].Evidence) + len(b.Hops[index].Proof)
	}
	for index := range b.Packets {
		size += 32 + len(b.Packets[index].Header) + len(b.Packets[index].Payload)
	}
	buffer = wire.AppendUint(slices.Grow(buffer, size), len(b.Hops))
	for index := range b.Hops {
		hop := &b.Hops[index]
		buffer = hop.Checkpoint.appendPosition(wire.AppendUint(wire.AppendUint(buffer, hop.Link), hop.Sequence))
		buffer = wire.AppendBytes(wire.AppendBytes(wire.AppendUint(buffer, hop.ReceivedAt), hop.Evidence), hop.Proof)
	}
	buffer = wire.AppendUint(buffer, len(b.Packets))
	for index := range b.Packets {
		packet := &b.Packets[index]
		buffer = packet.Attempt.Append(wire.AppendBytes(wire.AppendBytes(buffer, packet.Header), packet.Payload))
		buffer = packet.appendHops(buffer)
	}
	return buffer
}

// The shortest encodings, which bound allocations by the size of the input.
const minHopSize, minPacketSize = 8, 7

// DecodeRawBundle decodes a bundle without hashing it.
func DecodeRawBundle(encoded []byte) (RawBundle, error) { return LinkedFormat.decodeRawBundle(encoded) }

func (f DeliveryFormat) decodeRawBundle(encoded []byte) (RawBundle, error) {
	linker := bundleLinker{format: f}
	err := linker.decodeRaw(encoded)
	return linker.raw, err
}

// resizeSlice returns a slice of length elements with unspecified values, in the memory of slice if they fit.
func resizeSlice[T any](slice []T, length int) []T { return slices.Grow(slice[:0], length)[:length] }

func (l *bundleLinker) decodeRaw(encoded []byte) error {
	reader := wire.NewReader(encoded)
	readCount := func(elementSize, limit int) int {
		return int(reader.Bounded(uint64(min(limit, reader.Remaining()/elementSize))))
	}
	bundle := &l.raw
	bundle.Hops = resizeSlice(bundle.Hops, readCount(minHopSize, MaxHops*MaxBatchPackets))
	for index := range bundle.Hops {
		bundle.Hops[index] = RawHop{
			Link:       ReadLinkID(reader),
			Sequence:   reader.Uint(),
			Checkpoint: readPosition(reader),
			ReceivedAt: ReadTime(reader),
			Evidence:   reader.Bytes(MaxEvidenceSize),
			Proof:      reader.Blob(),
		}
	}
	bundle.Packets = resizeSlice(bundle.Packets, readCount(minPacketSize, MaxBatchPackets))
	hopIndices := slices.Grow(l.hopIndices[:0], 2*len(bundle.Packets))
	for index := range bundle.Packets {
		packet := RawPacket{Header: reader.Bytes(MaxHeaderSize), Payload: reader.Bytes(MaxPayloadSize), Attempt: ReadAttempt(reader)}
		start, hopCount := len(hopIndices), int(reader.Bounded(l.format.getMaxHopCountValue()))
		for range hopCount % hasGapsOffset {
			hopIndices = append(hopIndices, int(reader.Bounded(MaxHops*MaxBatchPackets)))
		}
		if hopCount >= hasGapsOffset {
			gapCount := copy(packet.Gaps[:], reader.Fixed(hopCount-hasGapsOffset+1))
			if packet.Gaps == [MaxHops]uint8{} || gapCount >= packet.Attempt.Path.Len() {
				reader.Fail("packet %d has gaps that are all 0, or that no forwarder will read", index)
			}
		}
		packet.HopIndices = hopIndices[start:len(hopIndices):len(hopIndices)]
		bundle.Packets[index] = packet
	}
	l.hopIndices = hopIndices
	return reader.Finish()
}

// DecodeBundle decodes packets and recomputes every receipt and checkpoint root from them. It
// checks the structure only; the verifier checks the evidence. The packets alias encoded.
func DecodeBundle(network Hash, encoded []byte) ([]*Packet, error) {
	return LinkedFormat.decodeBundle(new(Arena), network, encoded)
}

func (f DeliveryFormat) decodeBundle(memory *Arena, network Hash, encoded []byte) ([]*Packet, error) {
	linker := bundleLinkers.Get().(*bundleLinker)
	defer bundleLinkers.Put(linker)
	defer linker.reset()
	linker.format, linker.memory = f, *memory
	if err := linker.decodeRaw(encoded); err != nil {
		return nil, err
	}
	linker.hops = memory.hops.Allocate(len(linker.raw.Hops))
	linker.usages = resizeSlice(linker.usages, len(linker.hops))
	packets, err := linker.linkPackets(network)
	for position := 0; position < MaxHops && err == nil; position++ {
		err = linker.extendChains(network, packets, position)
	}
	return packets, err
}

// hopUsage is how a bundle's packets refer to one hop.
type hopUsage struct {
	position  int // in every referring packet's path
	leafCount int32
	leaves    []Hash
}

// bundleLinker converts the wire form of a bundle to packets. It keeps its temporary memory between bundles.
type bundleLinker struct {
	format DeliveryFormat
	raw    RawBundle
	memory Arena
	hops   []Hop
	usages []hopUsage
	// hopIndices and leaves are the memory of the slices in raw.Packets and in usages.
	hopIndices []int
	leaves     []Hash
}

var bundleLinkers = sync.Pool{New: func() any { return &bundleLinker{} }}

// reset drops the linker's references to its input and its result.
func (l *bundleLinker) reset() {
	clear(l.raw.Hops)
	clear(l.raw.Packets)
	l.memory, l.hops = Arena{}, nil
}

// linkPackets resolves the references. Hops are numbered in the order of their first use.
func (l *bundleLinker) linkPackets(network Hash) ([]*Packet, error) {
	storage := l.memory.packets.Allocate(len(l.raw.Packets))
	packets := l.memory.packetLists.Allocate(len(l.raw.Packets))
	usedCount, referenceCount := 0, 0
	for packetIndex := range l.raw.Packets {
		raw := &l.raw.Packets[packetIndex]
		packet := &storage[packetIndex]
		packet.Header = raw.Header
		packet.Payload = raw.Payload
		packet.PayloadHash = sha256.Sum256(raw.Payload)
		packet.Attempt = raw.Attempt
		packet.hopCount, packet.gaps = len(raw.HopIndices), raw.Gaps
		for position, index := range raw.HopIndices {
			if index == usedCount && index < len(l.hops) {
				l.usages[index] = hopUsage{position: position}
				usedCount++
			}
			if index >= usedCount || l.usages[index].position != position {
				return nil, fmt.Errorf("%w: packet %d refers to hop record %d out of order", wire.ErrMalformed, packetIndex, index)
			}
			packet.hops[position] = &l.hops[index]
			packet.leafIndices[position] = l.usages[index].leafCount
			l.usages[index].leafCount++
			referenceCount++
		}
		if packetIndex > 0 && comparePackets(packets[packetIndex-1], packet) > 0 {
			return nil, fmt.Errorf("%w: packet %d is not sorted by its remaining path", wire.ErrMalformed, packetIndex)
		}
		packet.StartChain(network)
		packets[packetIndex] = packet
	}
	if len(packets) == 0 || usedCount < len(l.hops) {
		return nil, fmt.Errorf("%w: %d packets use %d of %d hop records", wire.ErrMalformed, len(packets), usedCount, len(l.hops))
	}
	l.leaves = resizeSlice(l.leaves, referenceCount)
	leaves := l.leaves
	for index := range l.usages {
		usage := &l.usages[index]
		usage.leaves, leaves = leaves[:0:usage.leafCount], leaves[usage.leafCount:]
	}
	return packets, nil
}

// extendChains computes the roots of the hops at position and each packet's receipt for its hop.
func (l *bundleLinker) extendChains(network Hash, packets []*Packet, position int) error {
	for packetIndex, packet := range packets {
		if position < packet.hopCount {
			index := l.raw.Packets[packetIndex].HopIndices[position]
			packet.PreviousReceipt = packet.LastReceipt
			packet.LastReceipt = hashLeaf(packet.LastReceipt, position, l.raw.Hops[index].Link, l.raw.Hops[index].Sequence)
			l.usages[index].leaves = append(l.usages[index].leaves, packet.LastReceipt)
		}
	}
	for index := range l.hops {
		if l.usages[index].position == position {
			if err := l.sealHop(network, index); err != nil {
				return Errorf(CodeMalformed, "Merkle proof: %v", err).AtHop(position)
			}
		}
	}
	for _, packet := range packets {
		if position < packet.hopCount {
			packet.LastReceipt = packet.hops[position].hashReceipt(packet.LastReceipt)
		}
	}
	return nil
}

// sealHop builds the hop at index from its record and its leaves.
func (l *bundleLinker) sealHop(network Hash, index int) error {
	raw, hop, leaves := &l.raw.Hops[index], &l.hops[index], l.usages[index].leaves
	hop.Link, hop.Sequence, hop.Checkpoint, hop.ReceivedAt = raw.Link, raw.Sequence, raw.Checkpoint, raw.ReceivedAt
	hop.Evidence, hop.sizePerPacket = raw.Evidence, shareHopSize(len(raw.Evidence)+len(raw.Proof), len(leaves))
	found, proof, err := l.format.cutCoverPath(raw.Proof, hop.Checkpoint)
	if err != nil {
		return err
	}
	if hop.ancestry, proof, err = l.format.cutAncestry(&l.memory, proof); err != nil {
		return err
	}
	var treeRoot Hash
	if hop.tree, treeRoot, err = l.memory.trees.OpenProof(proof, leaves, MaxProofDepth); err != nil {
		return err
	}
	hop.seal(network, treeRoot)
	if found != nil {
		hop.setCoverPath(network, found)
	}
	return nil
}
