package bench

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"time"
	"unicode/utf8"

	"github.com/fallowmere/hopgate/internal/jsontree"
	"github.com/fallowmere/hopgate/ir"
)

// traceRecord is one line of a trace.
type traceRecord struct {
	AtMicroseconds *int64   `json:"at_us"`
	Source         string   `json:"source"`
	Destination    string   `json:"destination"`
	Channel        string   `json:"channel"`
	Ordered        bool     `json:"ordered"`
	PayloadBytes   int      `json:"payload_bytes"`
	Path           []string `json:"path"`
	Timeout        int64    `json:"timeout_ms"`
}

// traceWorkload streams a trace. The load starts at the first record's time.
type traceWorkload struct {
	options         *Options
	routes          *routeTable
	scanner         *bufio.Scanner
	line            int
	hasRecord       bool
	firstAt, lastAt int64
}

func newTraceWorkload(options *Options, routes *routeTable) *traceWorkload {
	return &traceWorkload{options: options, routes: routes, scanner: bufio.NewScanner(skipByteOrderMark(options.Trace))}
}

func (w *traceWorkload) getNext() (arrival, error) {
	for w.line++; w.scanner.Scan(); w.line++ {
		text := bytes.TrimSpace(w.scanner.Bytes())
		if len(text) == 0 {
			continue
		}
		next, err := w.parseLine(text)
		if err != nil {
			return arrival{}, newLineError("trace", w.line, err)
		}
		if w.options.Shard.hasLedger(next.route.source.ID) {
			return next, nil
		}
	}
	switch err := w.scanner.Err(); {
	case errors.Is(err, bufio.ErrTooLong):
		return arrival{}, newLineError("trace", w.line, ir.Errorf(ir.CodeTooLarge, "the line is longer than %d bytes",
			bufio.MaxScanTokenSize))
	case err != nil:
		return arrival{}, newLineError("trace", w.line, err)
	case !w.hasRecord:
		return arrival{}, ir.Errorf(ir.CodeInvalidArgument, "the trace has no records")
	}
	return arrival{}, io.EOF
}

func (w *traceWorkload) parseLine(text []byte) (arrival, error) {
	if !utf8.Valid(text) {
		return arrival{}, errors.New("the line is not UTF-8; save the file as UTF-8")
	}
	var record traceRecord
	if err := jsontree.DecodeKnownFields(text, &record); errors.Is(err, jsontree.ErrTrailingData) {
		return arrival{}, errors.New("the line has more than one JSON object; end each record with LF or CRLF")
	} else if err != nil {
		return arrival{}, cmp.Or(jsontree.DescribeTypeError(err), fmt.Errorf("%w; expected one JSON object on each line", err))
	}
	if record.AtMicroseconds == nil {
		return arrival{}, errors.New("at_us is missing")
	}
	at := *record.AtMicroseconds
	if !w.hasRecord {
		w.hasRecord, w.firstAt = true, at
	}
	switch {
	case at < w.lastAt:
		return arrival{}, fmt.Errorf("at_us is %d, expected at least %d; sort the trace by time", at, w.lastAt)
	case at-w.firstAt > MaxDuration.Microseconds():
		return arrival{}, fmt.Errorf("at_us is %d, more than %v after the first record", at, MaxDuration)
	case record.PayloadBytes < 0 || record.PayloadBytes > ir.MaxPayloadSize:
		return arrival{}, fmt.Errorf("payload_bytes is %d, expected 0 to %d", record.PayloadBytes, ir.MaxPayloadSize)
	case record.Timeout < 0 || record.Timeout > int64(ir.MaxTimeout):
		return arrival{}, fmt.Errorf("timeout_ms is %d, expected 0 to %d", record.Timeout, ir.MaxTimeout)
	case len(record.Channel) > ir.MaxNameSize:
		return arrival{}, fmt.Errorf("channel has %d bytes, and the limit is %d", len(record.Channel), ir.MaxNameSize)
	}
	w.lastAt = at
	r, err := w.routes.findRoute(record.Source, record.Destination, record.Path)
	return arrival{
		offset: time.Duration(at-w.firstAt) * time.Microsecond, route: r, channel: record.Channel, ordered: record.Ordered,
		payloadSize: record.PayloadBytes, timeout: cmp.Or(ir.Duration(record.Timeout).Std(), w.options.Timeout),
	}, err
}
