// Package inbox is the built-in application for off-ledger consumers. It keeps each executed
// message until every consumer group has committed it or, without groups, until an administrator has.
package inbox

import (
	"bytes"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/fallowmere/hopgate/app"
	"github.com/fallowmere/hopgate/internal/wire"
	"github.com/fallowmere/hopgate/ir"
)

// Name is the application's name.
const Name = "inbox"

// QuotaBytes bounds the uncommitted entries. A message over it is deferred until there is room.
const QuotaBytes = 1 << 30

const (
	version      = 1
	maxPageBytes = 512 << 10
)

// Application implements app.Application. It never changes a message's payload, so the gateway passes no copy.
type Application struct{}

// Name implements app.Application.
func (Application) Name() string { return Name }

// AllowClientSends implements app.ClientSendable.
func (Application) AllowClientSends() {}

// ProvideCursors implements app.CursorProvider.
func (Application) ProvideCursors() {}

// GetQueueQuota implements app.QueueLimiter.
func (Application) GetQueueQuota() uint64 { return QuotaBytes }

var recordBuffers = sync.Pool{New: func() any { return new([]byte) }}

// OnMessage appends message to the inbox.
func (Application) OnMessage(ctx app.Context, message app.Message) ([]byte, error) {
	buffer := recordBuffers.Get().(*[]byte)
	defer recordBuffers.Put(buffer)
	record := wire.AppendUint(wire.AppendBytes(append((*buffer)[:0], version), message.ID.Source), message.ID.Sequence)
	record = wire.AppendBool(wire.AppendBytes(wire.AppendBytes(record, message.Sender), message.Channel), message.Ordered)
	record = wire.AppendBytes(wire.AppendUint(record, message.Deadline.UnixMilli()), message.Payload)
	*buffer = record
	if ctx.Queue().Size()+uint64(len(record)) > QuotaBytes {
		return nil, app.Deferf("the inbox is full (%d bytes); its consumer must commit a cursor", QuotaBytes)
	}
	ctx.Append(record)
	return nil, nil
}

// OnOutcome implements app.Application. Senders read outcomes from a message's status.
func (Application) OnOutcome(app.Context, app.Message, app.Outcome) error { return nil }

// EncodeCommit returns the input of the call that releases the entries up to cursor.
func EncodeCommit(cursor uint64) []byte { return wire.AppendUint([]byte{version}, cursor) }

// OnCall runs a GroupCall, or commits a cursor. That drops entries for every consumer, so it needs an administrator.
func (Application) OnCall(ctx app.Context, call app.Call) ([]byte, error) {
	hasGroups := call.RulesVersion >= groupRulesVersion
	if hasGroups && !bytes.HasPrefix(call.Input, []byte{version}) {
		return runGroupCall(ctx, call)
	}
	reader := wire.NewReader(call.Input)
	reader.Version(version)
	cursor := reader.Uint()
	switch err := reader.Finish(); {
	case err != nil:
		return nil, fmt.Errorf("%s; use `hopgate inbox --commit`: %w", notCommitText, err)
	case !call.Administrator:
		return nil, errors.New("only an administrator client may commit the inbox")
	case cursor >= ctx.Queue().Next():
		return nil, fmt.Errorf("cursor %d is after the last entry, %d", cursor, ctx.Queue().Next()-1)
	case hasGroups:
		if err := checkGroupsCommitted(ctx, cursor); err != nil {
			return nil, err
		}
	}
	ctx.Release(cursor + 1)
	return nil, nil
}

// EncodeRead returns the query for up to limit entries with a cursor above after.
func EncodeRead(after uint64, limit int) []byte {
	return wire.AppendUint(wire.AppendUint([]byte{version}, after), limit)
}

// DecodeRead is the inverse of EncodeRead.
func DecodeRead(request []byte) (after, limit uint64, err error) {
	reader := wire.NewReader(request)
	reader.Version(version)
	after, limit = reader.Uint(), reader.Uint()
	return after, limit, reader.Finish()
}

func newRequestError(cause error) error {
	return fmt.Errorf("the request is not an inbox read; use `hopgate inbox`: %w", cause)
}

// Query answers EncodeRead with an encoded Page, and the queries about groups.
func (Application) Query(view app.View, request []byte) ([]byte, error) {
	switch {
	case bytes.HasPrefix(request, []byte{queryAssignment}):
		return encodeAssignment(view, request)
	case bytes.HasPrefix(request, []byte{queryGroups}):
		return encodeGroups(view, request)
	}
	after, limit, err := DecodeRead(request)
	if err != nil {
		return nil, newRequestError(err)
	}
	queue := view.Queue()
	first := max(min(after, queue.Next()-1)+1, queue.First())
	page := wire.AppendUint(wire.AppendUint(wire.AppendBytes([]byte{version}, view.Ledger()), queue.Next()-1), first)
	for cursor := first; cursor < queue.Next() && cursor-first < limit && len(page) < maxPageBytes; cursor++ {
		page = append(page, queue.Read(cursor)...)
	}
	return page, nil
}

// Entry is an executed message. Cursors are dense and follow the order of execution.
type Entry struct {
	Cursor  uint64
	Message app.Message
}

// Page is a part of the inbox.
type Page struct {
	Entries []Entry
	// Last is the cursor of the newest entry that the inbox ever had, or 0.
	Last uint64
	// First is the cursor at which the page starts, even if it is empty.
	First uint64
}

// DecodePage decodes a query's response. The payloads alias response.
func DecodePage(response []byte) (Page, error) {
	reader := wire.NewReader(response)
	reader.Version(version)
	destination := ir.ReadName(reader)
	page := Page{Last: reader.Uint(), First: reader.Uint()}
	for cursor := page.First; reader.Remaining() > 0; cursor++ {
		reader.Version(version)
		page.Entries = append(page.Entries, Entry{Cursor: cursor, Message: app.Message{
			ID:     app.MessageID{Source: ir.ReadName(reader), Destination: destination, Application: Name, Sequence: reader.Uint()},
			Sender: ir.ReadName(reader), Channel: ir.ReadName(reader), Ordered: reader.Bool(),
			Deadline: time.UnixMilli(int64(reader.Uint())).UTC(), Payload: reader.Blob(),
		}})
	}
	return page, reader.Finish()
}
