package api

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"sync"

	"github.com/fallowmere/hopgate/internal/transport/http2frame"
)

const (
	http2HeadersFrameType = 1
	// maxHeldCredit is that of the server's http2frame.WindowUpdateWriter.
	maxHeldCredit = receiveWindowSize / 4
)

// plaintextStream is a client's connection, above TLS. It counts each HTTP/2 stream against the client until the
// stream reaches the handler: net/http answers a request with invalid headers itself, and has no hook for that.
//
// It hides the TLS state, because net/http serves HTTP/2 with TLS only on a *tls.Conn.
type plaintextStream struct {
	net.Conn
	session *tls.Conn
	socket  *connection
	// getTLSState may be called once a Read has succeeded.
	getTLSState func() *tls.ConnectionState
	scanner     streamScanner
	http2Writer *http2frame.WindowUpdateWriter

	mutex sync.Mutex
	// unadmitted has a part of quota.unadmittedStreams for each stream that has not reached the handler.
	unadmitted []*reservation
	isClosed   bool
}

type plaintextStreamKey struct{}

func newPlaintextStream(socket *connection, config *tls.Config) *plaintextStream {
	session := tls.Server(socket, config)
	return &plaintextStream{
		Conn: session, session: session, socket: socket, http2Writer: http2frame.NewWindowUpdateWriter(session, 0, maxHeldCredit),
		getTLSState: sync.OnceValue(func() *tls.ConnectionState { return new(session.ConnectionState()) }),
	}
}

// Read waits for the client's share before it passes on a new stream, and fails after poolTimeout.
func (s *plaintextStream) Read(buffer []byte) (int, error) {
	count, err := s.session.Read(buffer)
	if invalid, ok := errors.AsType[tls.RecordHeaderError](err); ok && invalid.Conn != nil {
		_, _ = io.WriteString(s.socket, "HTTP/1.0 400 Bad Request\r\n\r\nthe API needs mutual TLS\n") // err is returned.
		s.socket.Close()
	}
	for range s.scanner.countNewStreams(buffer[:count]) {
		slot, refusal := s.socket.owner.Load().unadmittedStreams.acquire(context.Background(), 1)
		if refusal != nil {
			return 0, refusal
		}
		s.mutex.Lock()
		if s.isClosed {
			slot.close()
		} else {
			s.unadmitted = append(s.unadmitted, slot)
		}
		s.mutex.Unlock()
	}
	return count, err
}

// Write is called only after the Read that has decided the protocol.
func (s *plaintextStream) Write(data []byte) (int, error) {
	if s.scanner.isHTTP1 {
		return s.session.Write(data)
	}
	return s.http2Writer.Write(data)
}

// CloseWrite lets an HTTP/1 client read the response to a request whose body was not read.
func (s *plaintextStream) CloseWrite() error { return s.session.CloseWrite() }

// Close also releases the streams that never reached the handler.
func (s *plaintextStream) Close() error {
	s.mutex.Lock()
	for _, slot := range s.unadmitted {
		slot.close()
	}
	s.unadmitted, s.isClosed = nil, true
	s.mutex.Unlock()
	return s.session.Close()
}

func (s *plaintextStream) releaseStream() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if last := len(s.unadmitted) - 1; last >= 0 {
		s.unadmitted[last].close()
		s.unadmitted = s.unadmitted[:last]
	}
}

// addStreamState returns a handler that sets a request's TLS state, and leaves its accounting to next.
func addStreamState(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		stream := request.Context().Value(plaintextStreamKey{}).(*plaintextStream)
		stream.releaseStream()
		request.TLS = stream.getTLSState()
		next.ServeHTTP(writer, request)
	})
}

// streamScanner follows the bytes from a client.
type streamScanner struct {
	prefaceSize int
	isHTTP1     bool
	frames      http2frame.Scanner
}

// countNewStreams returns how many HTTP/2 streams start in data, the connection's next bytes. Request trailers
// count too: no procedure has them, and a malformed frame with a high stream ID could disguise new streams as such.
func (s *streamScanner) countNewStreams(data []byte) int {
	for ; len(data) > 0 && !s.isHTTP1 && s.prefaceSize < len(http2frame.Preface); data = data[1:] {
		s.isHTTP1 = data[0] != http2frame.Preface[s.prefaceSize]
		s.prefaceSize++
	}
	if s.isHTTP1 {
		return 0
	}
	return s.frames.CountFrames(data, http2HeadersFrameType)
}
