package api

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"github.com/fallowmere/hopgate/internal/virtualtime"
	"github.com/fallowmere/hopgate/ir"
)

func TestBodyIsRefusedBeyondTheShare(t *testing.T) {
	memory := &reservation{account: &account{pool: &pool{capacity: 1 << 20, share: 1000 * bodyExpansion}}}
	for size, expected := range map[int]ir.Code{1000: "", 1001: ir.CodeOverloaded} {
		reader := strings.NewReader(strings.Repeat("x", size))
		body := &meteredBody{ReadCloser: io.NopCloser(reader), memory: memory, maxSize: 2000}
		if _, err := io.ReadAll(body); ir.GetCode(err) != expected {
			t.Errorf("a body of %d bytes has the error %v, expected the code %q", size, err, expected)
		}
		if memory.release(body.finishMessage()); memory.amount != 0 {
			t.Errorf("a body of %d bytes leaves %d reserved", size, memory.amount)
		}
	}
}

func TestStreamMayIdleOnlyBetweenMessages(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		server, client := net.Pipe()
		memory := &reservation{account: &account{pool: &pool{capacity: 100, share: 100}}}
		body := &meteredBody{ReadCloser: server, memory: memory, maxSize: 10, mayIdle: true}
		body.stall.setDeadline = server.SetReadDeadline
		time.AfterFunc(time.Hour, func() { _, _ = client.Write([]byte{0}) })
		if count, err := io.ReadFull(body, make([]byte, 2)); count != 1 || !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("%d bytes were read with the error %v, expected 1 and a timeout", count, err)
		}
	})
}

type pipeWriter struct {
	http.ResponseWriter
	pipe net.Conn
}

func (w pipeWriter) Write(data []byte) (int, error) { return w.pipe.Write(data) }

func TestResponseEndsOnlyWhenItsReaderStalls(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		const readCount = 5
		server, client := net.Pipe()
		writer := &timedWriter{ResponseWriter: pipeWriter{pipe: server}}
		writer.stall.setDeadline = server.SetWriteDeadline
		go func() {
			for range readCount {
				time.Sleep(stallTimeout - time.Second)
				_, _ = client.Read(make([]byte, transferChunkSize))
			}
		}()
		count, err := writer.Write(make([]byte, 2*readCount*transferChunkSize))
		if count != readCount*transferChunkSize || !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("%d bytes were written with the error %v, expected %d chunks and a timeout", count, err, readCount)
		}
	})
}

func TestEnvelopeIsReservedBeforeItsContent(t *testing.T) {
	client := &account{pool: &pool{capacity: 1 << 20, share: 1500 * bodyExpansion}}
	for index, expected := range []ir.Code{"", ir.CodeOverloaded} {
		prefix := iotest.OneByteReader(bytes.NewReader(binary.BigEndian.AppendUint32([]byte{0}, 1000)))
		body := &meteredBody{
			ReadCloser: io.NopCloser(prefix), memory: &reservation{account: client}, maxSize: 2000, hasEnvelopes: true,
		}
		if _, err := io.ReadAll(body); ir.GetCode(err) != expected {
			t.Errorf("the prefix of message %d has the error %v, expected the code %q", index, err, expected)
		}
	}
}
