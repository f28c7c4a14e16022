package linkstate

import (
	"github.com/fallowmere/hopgate/internal/wire"
	"github.com/fallowmere/hopgate/ir"
)

// The first byte of a frame. The ledger's and the agents' frames start with lower ones.
const (
	kindHeartbeat = 0x60 + iota
	// kindForwarded is the name of a heartbeat's sender and the heartbeat, from a follower to its leader.
	kindForwarded
	// kindLimits is a leader's congestion limits, for its followers.
	kindLimits
)

// frameVersion is the second byte of every frame, except for a heartbeat with a tick level.
const frameVersion, tickLevelVersion = 1, 2

// IsFrame reports whether frame belongs to this package's protocol.
func IsFrame(frame []byte) bool {
	return len(frame) > 0 && frame[0] >= kindHeartbeat && frame[0] <= kindLimits
}

// Progress is what a receiver's leader has admitted of one link, final or not.
type Progress struct {
	// Sequence is that of the last batch.
	Sequence uint64
	// On a link with a challenge window, ClaimedHeight is the sender's highest height with a valid claim, and Overdue
	// is the time since the window of the next batch ended.
	ClaimedHeight uint64
	Overdue       ir.Duration
}

type linkProgress struct {
	link ir.LinkID
	Progress
}

// heartbeat is the frame from a ledger's serving leader to that of a neighbour.
type heartbeat struct {
	ledger ir.LedgerID
	// session identifies the sender's leadership, and so its database.
	session uint64
	// isSearching asks the receiver to send to all replicas, because the sender gets no heartbeat directly.
	isSearching bool
	// The sender has the advertisements of the session acknowledgedSession up to the serial acknowledgedSerial.
	acknowledgedSession, acknowledgedSerial uint64
	// advertisements are those of the sender's database with a serial above afterSerial, up to lastSerial.
	afterSerial, lastSerial uint64
	advertisements          []*advertisement
	// tickLevel is what the sender asks of the receiver's schedule, or 0. It counts if the sender is wide.
	tickLevel byte
	// links are those from the receiver to the sender.
	links []linkProgress
}

func (h *heartbeat) listCounters() [5]*uint64 {
	return [...]*uint64{&h.session, &h.acknowledgedSession, &h.acknowledgedSerial, &h.afterSerial, &h.lastSerial}
}

func (h *heartbeat) encode() []byte {
	frame := append(make([]byte, 0, 64), kindHeartbeat, frameVersion)
	if h.tickLevel != 0 {
		frame = append(frame[:1], tickLevelVersion, h.tickLevel)
	}
	frame = wire.AppendUint(frame, h.ledger)
	for _, counter := range h.listCounters() {
		frame = wire.AppendUint(frame, *counter)
	}
	frame = wire.AppendUint(wire.AppendBool(frame, h.isSearching), len(h.links))
	for _, progress := range h.links {
		frame = wire.AppendUint(wire.AppendUint(frame, progress.link), progress.Sequence)
		frame = wire.AppendUint(wire.AppendUint(frame, progress.ClaimedHeight), progress.Overdue)
	}
	for _, advertised := range h.advertisements {
		frame = advertised.append(frame)
	}
	return frame
}

func openFrame(frame []byte, kind byte) *wire.Reader {
	reader := wire.NewReader(frame)
	if actual := reader.Byte(); actual != kind {
		reader.Fail("frame kind %#x, expected %#x", actual, kind)
	}
	return reader
}

func decodeHeartbeat(frame []byte) (*heartbeat, error) {
	const minProgressSize = 4
	reader := openFrame(frame, kindHeartbeat)
	decoded := &heartbeat{}
	if reader.VersionUpTo(tickLevelVersion) == tickLevelVersion {
		decoded.tickLevel = reader.Byte()
	}
	decoded.ledger = ir.ReadLedgerID(reader)
	for _, counter := range decoded.listCounters() {
		*counter = reader.Uint()
	}
	decoded.isSearching = reader.Bool()
	decoded.links = make([]linkProgress, reader.Count(minProgressSize))
	for index := range decoded.links {
		decoded.links[index] = linkProgress{ir.ReadLinkID(reader), Progress{
			Sequence: reader.Uint(), ClaimedHeight: reader.Uint(), Overdue: ir.Duration(ir.ReadTime(reader)),
		}}
	}
	for reader.Remaining() > 0 && reader.Err() == nil {
		decoded.advertisements = append(decoded.advertisements, readAdvertisement(reader))
	}
	return decoded, reader.Finish()
}

func encodeForwarded(sender string, frame []byte) []byte {
	return append(wire.AppendBytes([]byte{kindForwarded, frameVersion}, sender), frame...)
}

func decodeForwarded(frame []byte) (sender string, inner []byte, err error) {
	reader := openFrame(frame, kindForwarded)
	reader.Version(frameVersion)
	sender, inner = reader.String(ir.MaxNameSize), reader.Rest()
	return sender, inner, reader.Finish()
}
