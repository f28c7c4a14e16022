// Package http2frame follows the frames of an HTTP/2 connection, between net/http and TLS.
package http2frame

import "encoding/binary"

const (
	// Preface precedes a client's first frame.
	Preface    = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"
	headerSize = 9
)

// Scanner follows the HTTP/2 frame headers in one direction of a connection.
type Scanner struct {
	// header is the scanned part of a frame header, and payloadSize what remains of the frame before it.
	header      []byte
	payloadSize int
}

func (s *Scanner) isBetweenFrames() bool { return len(s.header) == 0 && s.payloadSize == 0 }

// CountFrames returns how many headers with frameType end in data, the direction's next bytes.
func (s *Scanner) CountFrames(data []byte, frameType byte) (count int) {
	for len(data) > 0 {
		size := min(s.payloadSize, len(data))
		if s.payloadSize -= size; size == 0 {
			s.header, size = append(s.header, data[0]), 1
		}
		if data = data[size:]; len(s.header) < headerSize {
			continue
		}
		if s.header[3] == frameType {
			count++
		}
		s.payloadSize, s.header = int(binary.BigEndian.Uint32(s.header)>>8), s.header[:0]
	}
	return count
}
