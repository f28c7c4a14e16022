package ir

import "github.com/fallowmere/hopgate/internal/wire"

// AppendStoredPacket appends a verified packet with the covers that its proof may need.
func AppendStoredPacket(buffer []byte, packet *Packet) []byte {
	buffer = wire.AppendUint(buffer, packet.hopCount)
	for _, hop := range packet.Hops() {
		if buffer = wire.AppendBool(buffer, hop.Cover != nil); hop.Cover != nil {
			own := *hop.Cover
			own.FirstRoot, own.BodyHashes = hop.Checkpoint.Root, own.BodyHashes.getSuffix(int(hop.anchorDistance))
			buffer = own.Append(buffer)
		}
	}
	return appendBundle(buffer, []*Packet{packet}, nil)
}

// DecodeStoredPacket decodes what AppendStoredPacket wrote. The result aliases encoded.
func DecodeStoredPacket(network Hash, encoded []byte) (*Packet, error) {
	reader := wire.NewReader(encoded)
	var covers [MaxHops]*Cover
	for index := range reader.Bounded(MaxHops) {
		if reader.Bool() {
			covers[index] = ReadCover(reader)
		}
	}
	if reader.Err() != nil {
		return nil, reader.Err()
	}
	packets, err := DecodeBundle(network, reader.Rest())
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
