package ir

import (
	"slices"

	"github.com/fallowmere/hopgate/internal/wire"
)

// prefixStoredCovers starts a stored packet with covers. A bundle starts with its hop count, and a verified packet
// has at least one hop.
const prefixStoredCovers = 0

// AppendStoredPacket appends a verified packet with the covers that its proof may need. Without a cover, that is
// the packet's bundle.
func AppendStoredPacket(buffer []byte, packet *Packet) []byte {
	if slices.ContainsFunc(packet.Hops(), func(hop *Hop) bool { return hop.Cover != nil }) {
		buffer = wire.AppendUint(append(buffer, prefixStoredCovers), packet.hopCount)
		for _, hop := range packet.Hops() {
			if buffer = wire.AppendBool(buffer, hop.Cover != nil); hop.Cover != nil {
				own := *hop.Cover
				own.FirstRoot, own.BodyHashes = hop.Checkpoint.Root, own.BodyHashes.getSuffix(int(hop.anchorDistance))
				buffer = own.Append(buffer)
			}
		}
	}
	return appendBundle(buffer, []*Packet{packet}, nil)
}

// DecodeStoredPacket decodes what AppendStoredPacket wrote. The result aliases encoded.
func DecodeStoredPacket(network Hash, encoded []byte) (*Packet, error) {
	var covers [MaxHops]*Cover
	if len(encoded) > 0 && encoded[0] == prefixStoredCovers {
		reader := wire.NewReader(encoded[1:])
		for index := range reader.Bounded(MaxHops) {
			if reader.Bool() {
				covers[index] = ReadCover(reader)
			}
		}
		if encoded = reader.Rest(); reader.Err() != nil {
			return nil, reader.Err()
		}
	}
	packets, err := DecodeBundle(network, encoded)
	if err != nil {
		return nil, err
	}
	for index, hop := range packets[0].Hops() {
		if hop.Cover = covers[index]; hop.Cover != nil {
			hop.anchorDistance = uint8(hop.Cover.BodyHashes.Len())
		}
	}
	return packets[0], nil
}
