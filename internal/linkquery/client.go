package linkquery

import (
	"github.com/fallowmere/hopgate/internal/wire"
	"github.com/fallowmere/hopgate/ir"
)

// Querier is the part of ledgerclient.Ledger that carries requests to Serve.
type Querier interface {
	Query(request []byte, done func(response []byte, err *ir.Error))
}

// Client sends typed requests to one ledger. With an error, a callback's other values are zero.
type Client struct {
	Querier Querier
	// OnRevision receives the ledger's registry revision from every response and publication.
	OnRevision func(revision uint64)
}

// Header is a ledger's answer about one height.
type Header struct {
	Presence Presence
	// Checkpoint is set if Presence is Present.
	Checkpoint ir.Checkpoint
}

func decode[T any](c *Client, encoded []byte, read func(*wire.Reader) T) (zero T, _ *ir.Error) {
	reader := wire.NewReader(encoded)
	reader.Version(Version)
	revision := reader.Uint()
	value := read(reader)
	if err := reader.Finish(); err != nil {
		return zero, ir.Errorf(ir.CodeMalformed, "link query response: %v", err)
	}
	c.OnRevision(revision)
	return value, nil
}

func call[T any](c *Client, request []byte, read func(*wire.Reader) T, done func(T, *ir.Error)) {
	c.Querier.Query(request, func(response []byte, err *ir.Error) {
		var value T
		if err == nil {
			value, err = decode(c, response, read)
		}
		done(value, err)
	})
}

// readList returns a function that reads elements until the input ends.
func readList[T any](read func(*wire.Reader) T) func(*wire.Reader) []T {
	return func(reader *wire.Reader) (list []T) {
		for reader.Remaining() > 0 {
			list = append(list, read(reader))
		}
		return list
	}
}

// callEach sends up to MaxItemCount keys and reads one element for each.
func callEach[K ~uint32 | ~uint64, T any](c *Client, kind byte, keys []K, read func(*wire.Reader) T, done func([]T, *ir.Error)) {
	request := wire.AppendUint([]byte{Version, kind}, len(keys))
	for _, key := range keys {
		request = wire.AppendUint(request, key)
	}
	list := make([]T, len(keys))
	call(c, request, func(reader *wire.Reader) []T {
		for index := range list {
			list[index] = read(reader)
		}
		return list
	}, done)
}

// GetRevision returns the signed revision with number, which is empty if the ledger lacks it.
func (c *Client) GetRevision(number uint64, done func(signed []byte, err *ir.Error)) {
	call(c, wire.AppendUint([]byte{Version, kindRevision}, number), (*wire.Reader).Rest, done)
}

// GetInbound returns the ledger's progress on each of links.
func (c *Client) GetInbound(links []ir.LinkID, done func([]Inbound, *ir.Error)) {
	callEach(c, kindInbound, links, func(reader *wire.Reader) Inbound {
		return Inbound{Final: reader.Uint(), Admitted: reader.Uint()}
	}, done)
}

// ListOutboxes returns the ledger's outboxes that are not empty.
func (c *Client) ListOutboxes(done func([]Outbox, *ir.Error)) {
	call(c, []byte{Version, kindOutboxes}, readList(func(reader *wire.Reader) Outbox {
		return Outbox{Link: ir.LinkID(reader.Uint32()), First: reader.Uint(), Next: reader.Uint()}
	}), done)
}

func encodeRange(kind byte, link ir.LinkID, first uint64, count int) []byte {
	return wire.AppendUint(wire.AppendUint(wire.AppendUint([]byte{Version, kind}, link), first), count)
}

// ReadBatches returns up to count consecutive batches from sequence first on, with their
// checkpoints' roots. It returns fewer at the end of the outbox and after about a mebibyte.
func (c *Client) ReadBatches(link ir.LinkID, first uint64, count int, done func([]*ir.Delivery, *ir.Error)) {
	sequence := first
	call(c, encodeRange(kindBatches, link, first, count), readList(func(reader *wire.Reader) *ir.Delivery {
		delivery, err := decodeBatch(reader.Blob())
		if err != nil || delivery.Link != link || delivery.Sequence != sequence {
			reader.Fail("invalid delivery for batch %d of link %d", sequence, link)
		}
		sequence++
		return delivery
	}), done)
}

// ReadPositions is like ReadBatches, but returns only each batch's checkpoint.
func (c *Client) ReadPositions(link ir.LinkID, first uint64, count int, done func([]ir.Checkpoint, *ir.Error)) {
	call(c, encodeRange(kindPositions, link, first, count), readList(ir.ReadCheckpoint), done)
}

// GetHeaders returns the ledger's answer about each of heights.
func (c *Client) GetHeaders(heights []uint64, done func([]Header, *ir.Error)) {
	callEach(c, kindCheckpoints, heights, func(reader *wire.Reader) Header {
		header := Header{Presence: Presence(reader.Bounded(uint64(Pruned)))}
		if header.Presence == Present {
			header.Checkpoint = ir.ReadCheckpoint(reader)
		}
		return header
	}, done)
}

// QueryProtocol calls protocol.Protocol.Query for a link into the ledger.
func (c *Client) QueryProtocol(link ir.LinkID, request []byte, done func(response []byte, err *ir.Error)) {
	call(c, append(wire.AppendUint([]byte{Version, kindProtocol}, link), request...), (*wire.Reader).Rest, done)
}

// ListPendingSources returns the ledgers whose stream ends the ledger needs after its restore.
func (c *Client) ListPendingSources(done func([]ir.LedgerID, *ir.Error)) {
	call(c, []byte{Version, kindPendingSources}, readList(ir.ReadLedgerID), done)
}

// GetStreamEnds returns the ledger's statement for a restored destination, or zero if it has none yet.
func (c *Client) GetStreamEnds(destination ir.LedgerID, done func(ir.StreamEnds, *ir.Error)) {
	call(c, wire.AppendUint([]byte{Version, kindStreamEnds}, destination), ir.ReadStreamEnds, done)
}

// DecodePublication decodes what Publish returned, with the statement and certificate that came with it.
func (c *Client) DecodePublication(statement []byte, certificate ir.Quorum, data []byte) (Publication, *ir.Error) {
	decoded, err := ir.DecodeStatement(statement)
	checkpoint, isCheckpoint := decoded.(ir.Checkpoint)
	if err != nil || !isCheckpoint {
		return Publication{}, ir.Errorf(ir.CodeMalformed, "the published statement is not a checkpoint")
	}
	return decode(c, data, func(reader *wire.Reader) Publication {
		return Publication{Checkpoint: checkpoint, Certificate: certificate, Batches: readBatches(reader, checkpoint)}
	})
}
