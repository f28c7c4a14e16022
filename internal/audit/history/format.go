// Package history stores what a client sent and saw, for a later audit.
//
// A history is a series of self-contained segment files. A segment is a series of frames, each a
// 4-byte length, a 4-byte CRC-32C (both little-endian) and a body. The first body is the Header,
// and the others hold records.
package history

import (
	"hash/crc32"
	"path/filepath"

	"github.com/fallowmere/hopgate/event"
	"github.com/fallowmere/hopgate/internal/audit"
	"github.com/fallowmere/hopgate/internal/netdir"
	"github.com/fallowmere/hopgate/internal/wire"
	"github.com/fallowmere/hopgate/ir"
)

const (
	version         = 1
	frameHeaderSize = 8
	// A frame is written once it has frameSize bytes, so it never reaches maxFrameSize.
	frameSize    = 64 << 10
	maxFrameSize = 2 * frameSize

	recordSend        = 1
	recordObservation = 2
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// Header is what all records of a history share.
type Header struct {
	Network  ir.Hash
	Sender   string
	Producer uint64
	// Start is not later than any record's time.
	Start ir.Time
}

func getDirectory(directory netdir.Directory) string {
	return filepath.Join(string(directory), "histories")
}

func (h *Header) append(buffer []byte) []byte {
	buffer = wire.AppendBytes(append(append(buffer, version), h.Network[:]...), h.Sender)
	return wire.AppendUint(wire.AppendUint(buffer, h.Producer), h.Start)
}

func readHeader(reader *wire.Reader) Header {
	reader.Version(version)
	return Header{Network: reader.Hash(), Sender: ir.ReadName(reader), Producer: reader.Uint(), Start: ir.ReadTime(reader)}
}

// appendTime and readTime use wrapping arithmetic, so a clock that steps back costs only bytes.
func (h *Header) appendTime(buffer []byte, time ir.Time) []byte {
	return wire.AppendUint(buffer, uint64(time-h.Start))
}

func (h *Header) readTime(reader *wire.Reader) ir.Time { return h.Start + ir.Time(reader.Uint()) }

func (h *Header) appendSend(buffer []byte, send *audit.Send) []byte {
	buffer = h.appendTime(append(send.ID.Append(append(buffer, recordSend)), byte(send.Result)), send.ReportedAt)
	buffer = wire.AppendBool(wire.AppendBytes(wire.AppendUint(buffer, send.Order), send.Channel), send.Ordered)
	buffer = append(wire.AppendUint(wire.AppendUint(buffer, send.Timeout), send.PayloadSize), send.Payload[:]...)
	return wire.AppendBool(buffer, send.Ambiguous)
}

func (h *Header) readSend(reader *wire.Reader) audit.Send {
	readFingerprint := func() (fingerprint event.Fingerprint) {
		copy(fingerprint[:], reader.Fixed(len(fingerprint)))
		return fingerprint
	}
	return audit.Send{
		ID:          ir.ReadMessageID(reader),
		Result:      audit.SendResult(reader.Bounded(uint64(audit.SendUnknown))),
		ReportedAt:  h.readTime(reader),
		Producer:    h.Producer,
		Order:       reader.Uint(),
		Sender:      h.Sender,
		Channel:     ir.ReadName(reader),
		Ordered:     reader.Bool(),
		Timeout:     ir.Duration(reader.Bounded(ir.MaxTime)),
		PayloadSize: reader.Uint32(),
		Payload:     readFingerprint(),
		Ambiguous:   reader.Bool(),
	}
}

func (h *Header) appendObservation(buffer []byte, observation audit.Observation) []byte {
	return h.appendTime(append(observation.ID.Append(append(buffer, recordObservation)), byte(observation.Verdict)), observation.ObservedAt)
}

func (h *Header) readObservation(reader *wire.Reader) audit.Observation {
	return audit.Observation{ID: ir.ReadMessageID(reader), Verdict: ir.ReadAnyVerdict(reader),
		ObservedAt: h.readTime(reader)}
}
