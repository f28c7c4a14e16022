package linkquery

import (
	"github.com/fallowmere/hopgate/internal/wire"
	"github.com/fallowmere/hopgate/ir"
)

// Version is the first byte of every request, response and publication.
const Version = 1

// The second byte of a request. A response has the ledger's registry revision after Version.
const (
	kindRevision = 1 + iota
	kindInbound
	kindOutboxes
	kindBatches
	kindPositions
	kindCheckpoints
	kindProtocol
	kindPendingSources
	kindStreamEnds
	kindHead
	kindWitnessed
	_ // A relayer of release 54749450 asks for the load, and keeps its initial pace without an answer.
)

const (
	// MaxItemCount bounds the links, batches or heights of one request.
	MaxItemCount = 2048
	// maxReadBytes is the size of the batches after which a request reads no further one.
	maxReadBytes = 1 << 20
	// maxHistorySearchCount bounds the heights of one request that are searched in the history. Further ones are
	// answered with Pruned.
	maxHistorySearchCount = 16
)

// Presence says whether a ledger has the checkpoint at a height.
type Presence uint8

// Values of Presence.
const (
	Present Presence = iota
	// Future is a height above the last final one.
	Future
	// Pruned is a height whose batches are all released, and whose checkpoint is pruned or was not searched.
	Pruned
)

// Serve answers a request of a Client.
func Serve(server Server, request []byte) ([]byte, *ir.Error) {
	reader := wire.NewReader(request)
	reader.Version(Version)
	response := wire.AppendUint(append(make([]byte, 0, 64), Version), server.GetRegistry().Revision())
	var refusal *ir.Error
	kind := reader.Byte()
	if err := server.CheckRollback(); err != nil && kind != kindRevision && kind != kindWitnessed {
		return nil, err
	}
	switch kind {
	case kindRevision:
		if number, revisions := reader.Uint(), server.GetRegistry().Revisions(); number > 0 && number <= uint64(len(revisions)) {
			response = append(response, revisions[number-1]...)
		}
	case kindInbound:
		for count := readItemCount(reader); count > 0 && reader.Err() == nil; count-- {
			inbound := server.GetInbound(ir.LinkID(reader.Uint32()))
			response = wire.AppendUint(wire.AppendUint(response, inbound.Final), inbound.Admitted)
		}
	case kindOutboxes:
		for _, outbox := range server.ListOutboxes() {
			response = wire.AppendUint(wire.AppendUint(wire.AppendUint(response, outbox.Link), outbox.First), outbox.Next)
		}
	case kindBatches, kindPositions:
		response, refusal = serveBatches(server, reader, response, kind == kindPositions)
	case kindCheckpoints:
		response, refusal = serveCheckpoints(server, reader, response)
	case kindProtocol:
		var answer []byte
		answer, refusal = server.QueryProtocol(ir.LinkID(reader.Uint32()), reader.Rest())
		response = append(response, answer...)
	case kindPendingSources:
		for _, source := range server.ListPendingSources() {
			response = wire.AppendUint(response, source)
		}
	case kindStreamEnds:
		response = server.GetStreamEnds(ir.ReadLedgerID(reader)).Append(response)
	case kindHead:
		response = server.GetHead().append(response)
	case kindWitnessed:
		for _, encoded := range server.ListWitnessedCheckpoints(ir.ReadLedgerID(reader)) {
			response = wire.AppendBytes(response, encoded)
		}
	default:
		reader.Fail("unknown kind %d", kind)
	}
	if err := reader.Finish(); err != nil {
		return nil, ir.Errorf(ir.CodeMalformed, "link query: %v", err)
	}
	if refusal != nil {
		return nil, refusal
	}
	return response, nil
}

func readItemCount(reader *wire.Reader) uint64 { return reader.Bounded(MaxItemCount) }

// maxColdCount bounds the disk reads of one page of batches, which block the replica's event loop.
const maxColdCount = 8

func serveBatches(server Server, reader *wire.Reader, response []byte, isPositionOnly bool) ([]byte, *ir.Error) {
	link := ir.LinkID(reader.Uint32())
	sequence := reader.Uint()
	count := readItemCount(reader)
	coldCount := 0
	for readBytes, first := 0, sequence; sequence-first < count && readBytes < maxReadBytes; sequence++ {
		if !isPositionOnly && server.IsBatchCold(link, sequence) {
			if coldCount++; coldCount > maxColdCount {
				break
			}
		}
		encoded := server.ReadBatch(link, sequence)
		if encoded == nil {
			break
		}
		readBytes += len(encoded)
		if !isPositionOnly {
			response = wire.AppendBytes(response, encoded)
			continue
		}
		delivery, err := decodeBatch(encoded)
		if err != nil {
			return nil, ir.Errorf(ir.CodeInternal, "batch %d of link %d: %v", sequence, link, err)
		}
		response = delivery.Checkpoint.Append(response)
	}
	// An active relayer asks for the following batches next. A standby asks for only one.
	if !isPositionOnly && count > 1 {
		server.PrefetchBatches(link, sequence, count)
	}
	return response, nil
}

// decodeBatch decodes an outbox entry and computes its checkpoint's root.
func decodeBatch(encoded []byte) (*ir.Delivery, error) {
	delivery, err := ir.DecodeDelivery(encoded)
	if err == nil {
		delivery.Checkpoint, err = delivery.ComputeCheckpoint()
	}
	return delivery, err
}

func serveCheckpoints(server Server, reader *wire.Reader, response []byte) ([]byte, *ir.Error) {
	for count, searchCount := readItemCount(reader), 0; count > 0 && reader.Err() == nil; count-- {
		height := reader.Uint()
		if server.NeedsHistorySearch(height) {
			if searchCount++; searchCount > maxHistorySearchCount {
				response = append(response, byte(Pruned))
				continue
			}
		}
		switch checkpoint, err := server.GetCheckpoint(height); {
		case err == nil:
			response = checkpoint.Append(append(response, byte(Present)))
		case err.Code == ir.CodeUnavailable:
			response = append(response, byte(Future))
		case err.Code == ir.CodePruned:
			response = append(response, byte(Pruned))
		default:
			return nil, err
		}
	}
	return response, nil
}
