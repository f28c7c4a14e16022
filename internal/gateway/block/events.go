package block

import (
	"github.com/fallowmere/hopgate/event"
	"github.com/fallowmere/hopgate/ir"
)

// Emit adds entry to the block's events.
func (c *Context) Emit(entry *event.Event) {
	c.events = entry.Append(c.events)
	c.eventCount++
}

// DescribeAttempt returns the attempt of packet for an event.
func DescribeAttempt(packet *ir.Packet) event.Attempt {
	attempt := &packet.Attempt
	return event.Attempt{Number: attempt.Number, Kind: attempt.Kind, Path: attempt.Path, Chain: event.NewFingerprint(packet.LastReceipt)}
}

// DescribeMessage returns the message of packet for an event.
func DescribeMessage(header *ir.Header, packet *ir.Packet) event.Message {
	return event.Message{
		Sender: header.Sender, Channel: header.Channel, ChannelSequence: header.ChannelSequence,
		Deadline:    header.Deadline,
		PayloadSize: uint32(len(packet.Payload)), Payload: event.NewFingerprint(packet.PayloadHash),
	}
}

// GetEvents returns the record of the event log for the block, which is valid until the next Start.
func (c *Context) GetEvents() (record []byte, eventCount int) { return c.events, c.eventCount }
