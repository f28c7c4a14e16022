package messagecmd

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"sync/atomic"
	"time"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/internal/cli/command"
	"github.com/fallowmere/hopgate/internal/jsontree"
	"github.com/fallowmere/hopgate/ir"
)

// maxPendingLines bounds the lines that are read but not yet reported.
const maxPendingLines = 1 << 19

// pendingLine is the result of one line. id, digest and err are set when finished is closed.
type pendingLine struct {
	number   int
	finished chan struct{}
	id       ir.MessageID
	digest   ir.Hash
	err      error
}

func (l *pendingLine) finish(id ir.MessageID, err error) {
	l.id, l.err = id, err
	close(l.finished)
}

type lineOutput struct {
	Line        int     `json:"line"`
	ID          string  `json:"id,omitempty"`
	Digest      ir.Hash `json:"digest,omitzero"`
	Error       string  `json:"error,omitempty"`
	Code        ir.Code `json:"code,omitempty"`
	UnknownFate bool    `json:"unknown_fate,omitempty"`
}

// batch sends lines on one goroutine and reports them, in order, on another.
type batch struct {
	network      *client.Client
	stallTimeout time.Duration
	// producers and lastProducerLines have an entry per source. No producer is flushed, which would resume its channels.
	producers         map[string]*client.Producer
	lastProducerLines map[string]*pendingLine
	stops             channelStops
	pending           chan *pendingLine
	// lacksProducerKeys is set for a source below rules version 4, and keyedSlots bounds its keyed lines in flight.
	lacksProducerKeys map[string]bool
	keyedSlots        chan struct{}
	// lastLineNumber is that of the last line that may have been sent.
	lastLineNumber atomic.Int64
}

func sendBatch(ctx context.Context, c *command.Context, network *client.Client, path string, stallTimeout time.Duration) error {
	file, err := c.OpenInput(path)
	if err != nil {
		return err
	}
	defer file.Close()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, network.Close) // An interruption ends every pending line.
	b := &batch{
		network:      network,
		stallTimeout: stallTimeout,
		producers:    map[string]*client.Producer{},
		pending:      make(chan *pendingLine, maxPendingLines),
		keyedSlots:   make(chan struct{}, maxKeyedSends),

		lacksProducerKeys: map[string]bool{},
		lastProducerLines: map[string]*pendingLine{},
	}
	readDone := make(chan error, 1)
	go func() {
		readDone <- b.sendLines(ctx, bufio.NewReaderSize(file, 64<<10))
		close(b.pending)
	}()
	lineCount, errorCount, err := b.reportLines(ctx, c)
	if err != nil {
		cancel()
		return fmt.Errorf("the output failed: %w; fate unknown for every line up to line %d whose result it lacks, "+
			"and no later line was sent", err, b.lastLineNumber.Load())
	}
	if err := ctx.Err(); err != nil {
		return fmt.Errorf("stopped after %d messages: %w", lineCount, err)
	}
	if err := <-readDone; err != nil {
		return fmt.Errorf("stopped after %d messages: read %s: %w", lineCount, path, err)
	}
	if errorCount > 0 {
		return fmt.Errorf("%d of %d messages have an error", errorCount, lineCount)
	}
	return nil
}

func (b *batch) sendLines(ctx context.Context, reader *bufio.Reader) (err error) {
	var buffer []byte
	for number := 1; err == nil; number++ {
		buffer, err = readLine(reader, buffer[:0])
		if err != nil && !errors.Is(err, io.EOF) {
			return err
		}
		text := jsontree.TrimByteOrderMark(buffer)
		if len(buffer) <= maxLineSize && len(bytes.TrimSpace(text)) == 0 {
			continue
		}
		// The last element of an array is a valid line, and would be sent without the others.
		if b.lastLineNumber.Load() == 0 && bytes.HasPrefix(bytes.TrimSpace(text), []byte("[")) {
			return ir.Errorf(ir.CodeInvalidArgument, "line %d starts a JSON array, expected one JSON object per line; "+
				"convert the file with `jq -c '.[]'`", number)
		}
		line := &pendingLine{number: number, finished: make(chan struct{})}
		select {
		case b.pending <- line:
		case <-ctx.Done():
			return ctx.Err()
		}
		b.lastLineNumber.Store(int64(number))
		if sendErr := b.sendLine(ctx, text, line); sendErr != nil {
			b.stops.recordFailure(b.network, text, number, sendErr)
			line.finish(ir.MessageID{}, sendErr)
		}
	}
	return nil
}

func (b *batch) sendLine(ctx context.Context, text []byte, line *pendingLine) error {
	source, message, err := parseLine(text, b.network.Name())
	if err != nil {
		return err
	}
	// A line that was queued after the interruption may never be reported, so it is not sent.
	if err := ctx.Err(); err != nil {
		return explainUnsentLine(&message, err)
	}
	channel, isOrdered := newChannelKey(source, &message), message.Ordered
	if message.IdempotencyKey != "" && b.lacksProducerKeys[source] {
		return b.sendInOwnTransaction(ctx, source, message, line)
	}
	if isOrdered {
		if err := b.stops.checkChannel(channel); err != nil {
			return explainUnsentLine(&message, err)
		}
	}
	producer := b.producers[source]
	if producer == nil {
		if producer, err = b.network.NewProducerWithOptions(source, client.ProducerOptions{StallTimeout: b.stallTimeout}); err != nil {
			return explainUnsentLine(&message, err)
		}
		b.producers[source] = producer
	}
	err = producer.Send(ctx, message, func(id ir.MessageID, err error) {
		if err != nil && isOrdered {
			err = b.stops.recordResult(channel, line.number, err)
		}
		line.digest = b.network.GetSentDigest(id)
		line.finish(id, err)
	})
	if errors.Is(err, client.ErrProducerKeysUnsupported) {
		b.lacksProducerKeys[source] = true
		return b.sendInOwnTransaction(ctx, source, message, line)
	}
	if err == nil {
		b.lastProducerLines[source] = line
		if isOrdered && b.network.Registry().GetApplication(channel.application) == nil {
			<-line.finished // If the name is misspelled, the ledger would not fence the channel that the line belongs to.
		}
	}
	return err
}

// takeLine returns the next line once it has finished, or nil at the end. It flushes output before it waits.
func (b *batch) takeLine(ctx context.Context, output *bufio.Writer) (line *pendingLine) {
	select {
	case line = <-b.pending:
	default:
		output.Flush()
		select {
		case line = <-b.pending:
		case <-ctx.Done():
			if len(b.pending) > 0 {
				line = <-b.pending
			}
		}
	}
	if line != nil {
		select {
		case <-line.finished:
		default:
			output.Flush()
			<-line.finished
		}
	}
	return line
}

func (b *batch) reportLines(ctx context.Context, c *command.Context) (lineCount, errorCount int, err error) {
	defer c.ShowProgress("")
	output := bufio.NewWriterSize(c.Stdout, 64<<10)
	encoder := json.NewEncoder(output)
	for line := b.takeLine(ctx, output); line != nil; line = b.takeLine(ctx, output) {
		result := lineOutput{Line: line.number}
		if line.err == nil {
			result.ID, result.Digest = b.network.FormatMessageID(line.id), line.digest
		} else {
			errorCount++
			result.Error, result.Code = fmt.Sprintf("line %d: %v", line.number, line.err), ir.GetCode(line.err)
			result.UnknownFate = errors.Is(line.err, client.ErrUnknownFate) || errors.Is(line.err, client.ErrEarlierWriteUnknown)
		}
		switch {
		case c.JSON:
			err = encoder.Encode(result)
		case line.err == nil:
			_, err = fmt.Fprintln(output, result.ID)
		default:
			_, err = fmt.Fprintln(output, "error:", command.EscapeText(result.Error))
		}
		if err != nil {
			return lineCount, errorCount, err
		}
		lineCount++
		if lineCount%10_000 == 0 {
			c.ShowProgress("%d messages, %d errors", lineCount, errorCount)
		}
	}
	return lineCount, errorCount, output.Flush()
}
