package transport

import (
	"bufio"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"math"
	"time"

	"github.com/fallowmere/hopgate/internal/actor"
	"github.com/fallowmere/hopgate/internal/keys"
	"github.com/fallowmere/hopgate/ir"
)

const (
	// frameHeaderSize is the size of the big-endian length before each frame.
	frameHeaderSize = 4
	// closeMarker instead of a length asks the peer to close an idle connection.
	closeMarker = math.MaxUint32
	// maxRecordSize is the largest plaintext of a TLS record.
	maxRecordSize = 16 << 10
	// readBufferSize is allocated per connection, and bounds the frames that share one event.
	readBufferSize = 4 << 10
	// Two calls of Config.OnPartialFrame are at least framePartSize bytes and partReportInterval apart.
	framePartSize      = 32 << 10
	partReportInterval = 100 * time.Millisecond
)

var errCloseRequested = errors.New("peer requested to close the idle connection")

// connection is a TLS stream of frames in both directions.
//
// Writes to stream never block. They fail only after the socket or the TLS session has failed,
// which the reading goroutine detects and reports, so writers do not check for errors.
type connection struct {
	socket    *socket
	stream    *tls.Conn
	peerHello hello
	// peerIdentity is the subject of the certificate that the peer presented.
	peerIdentity keys.Identity
	isDialled    bool
	// isActive is set by each frame and cleared by the check for idle connections.
	isActive bool
	// isClosing is set once closeMarker has been sent. Later frames wait for the next connection.
	isClosing bool
}

// writeFrames packs frames into full TLS records, and the records into few system calls.
func (c *connection) writeFrames(writer *bufio.Writer, frames []outboundFrame) {
	c.isActive = true
	c.socket.cork()
	writer.Reset(c.stream)
	for _, frame := range frames {
		_, _ = writer.Write(binary.BigEndian.AppendUint32(writer.AvailableBuffer(), uint32(frame.getSize())))
		_, _ = writer.Write(frame.head)
		_, _ = writer.Write(frame.tail)
	}
	_ = writer.Flush()
	c.socket.uncork()
}

// requestClose leaves the connection open for reading, so that frames in flight are not lost.
func (c *connection) requestClose() {
	c.isClosing = true
	_, _ = c.stream.Write(binary.BigEndian.AppendUint32(nil, closeMarker))
	_ = c.socket.SetReadDeadline(time.Now().Add(handshakeTimeout))
}

// receiveFrames delivers the frames of current until it fails or is replaced.
func (r *Runtime) receiveFrames(remote *peer, current *connection) {
	reader := bufio.NewReaderSize(current.stream, readBufferSize)
	var frames [][]byte
	var err error
	reportPart := func() {
		r.runEvent(func() {
			if r.config.OnPartialFrame != nil && remote.connection == current && !r.getBlockedPeers().inbound[remote.name] {
				r.config.OnPartialFrame(remote.name)
			}
		})
	}
	for err == nil {
		frames, err = readFrames(reader, frames[:0], reportPart)
		r.runInputEvent(func() {
			r.closeIfRevoked(remote)
			r.deliverFrames(remote, current, frames)
			if err != nil && remote.connection == current {
				r.handleReadError(remote, err)
			}
		})
		clear(frames)
	}
}

func (r *Runtime) deliverFrames(remote *peer, current *connection, frames [][]byte) {
	for _, frame := range frames {
		// The connection is removed when it is replaced and when the runtime stops.
		if remote.connection != current || r.getBlockedPeers().inbound[remote.name] {
			r.counters.framesDropped.Add(1)
			continue
		}
		current.isActive = true
		r.counters.framesReceived.Add(1)
		r.counters.bytesReceived.Add(uint64(len(frame)))
		r.actor.Receive(remote.name, frame)
	}
}

func (r *Runtime) handleReadError(remote *peer, err error) {
	current := remote.connection
	isIdleClose := current.isClosing && errors.Is(err, io.EOF) ||
		errors.Is(err, errCloseRequested) && current.socket.backlogSize.Load() == 0
	r.removeConnection(remote)
	if !isIdleClose {
		r.config.Logger.Info("connection lost", "peer", remote.name, "error", err)
		r.actor.Disconnect(remote.name)
	}
}

// readFrames waits for one frame, and appends it and each further frame that is already buffered.
func readFrames(reader *bufio.Reader, frames [][]byte, reportPart func()) ([][]byte, error) {
	for len(frames) == 0 || reader.Buffered() >= frameHeaderSize {
		header, err := reader.Peek(frameHeaderSize)
		if err != nil {
			return frames, err
		}
		size := binary.BigEndian.Uint32(header)
		switch {
		case size == closeMarker:
			return frames, errCloseRequested
		case size > actor.MaxFrameSize:
			return frames, ir.Errorf(ir.CodeTooLarge, "frame of %d bytes exceeds the limit of %d", size, actor.MaxFrameSize)
		case len(frames) > 0 && reader.Buffered() < frameHeaderSize+int(size):
			return frames, nil
		}
		_, _ = reader.Discard(frameHeaderSize) // Peek has buffered these bytes.
		frame := make([]byte, size)
		if err := readFrameParts(reader, frame, reportPart); err != nil {
			return frames, err
		}
		frames = append(frames, frame)
	}
	return frames, nil
}

// readFrameParts fills frame. While that is slow, it calls reportPart between the parts.
func readFrameParts(reader io.Reader, frame []byte, reportPart func()) error {
	for reportedAt := time.Now(); len(frame) > framePartSize; frame = frame[framePartSize:] {
		if _, err := io.ReadFull(reader, frame[:framePartSize]); err != nil {
			return err
		}
		if time.Since(reportedAt) >= partReportInterval {
			reportPart()
			reportedAt = time.Now()
		}
	}
	_, err := io.ReadFull(reader, frame)
	return err
}
