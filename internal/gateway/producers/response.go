package producers

import (
	"bytes"

	"github.com/klauspost/compress/s2"

	"github.com/fallowmere/hopgate/internal/gateway/block"
	"github.com/fallowmere/hopgate/internal/gateway/persist"
	"github.com/fallowmere/hopgate/ir"
)

const (
	// responseOverhead is the size that a stored response counts for its key and its operations' hash.
	responseOverhead = 96
	// A response with refusals and minCompressedSize or more is stored compressed, behind compressedMarker
	// instead of its ir.Version. Refusals are much alike, and can be far larger than their operations.
	minCompressedSize, compressedMarker = 4096, 0
)

// MaxResponseBytes bounds a ledger's stored responses by their size before compression, which does not
// depend on the compressor's version. It is a variable for tests.
var MaxResponseBytes uint64 = 2 << 30

func getResponseKey(producerKey []byte, sequence uint64) []byte {
	return persist.AppendOrdered(persist.AddPrefix(persist.PrefixResponse, producerKey), sequence)
}

// storeResponse keeps the response to the producer's last transaction for a repeat of it.
func (t *Table) storeResponse(p *producer, operationsHash ir.Hash, response []byte, hasRefusal bool) {
	if p.isShared {
		size := uint64(responseOverhead + len(response))
		p.responseBytes += size
		t.shares.Responses.Add(p.sender, size)
	}
	value := operationsHash[:]
	if hasRefusal && len(response) >= minCompressedSize {
		value, response = append(value, compressedMarker), s2.Encode(nil, response)
	}
	t.block.Store.Set(getResponseKey(p.key, p.last), append(value, response...))
}

// getStoredResponse returns the value of storeResponse for sequence, which p has applied, or nil.
func (t *Table) getStoredResponse(p *producer, sequence uint64) []byte {
	if p.keyResponse != nil {
		return p.keyResponse
	}
	return t.block.Store.Get(getResponseKey(p.key, sequence))
}

func (t *Table) loadResponse(p *producer, sequence uint64, operationsHash ir.Hash) ([]byte, *ir.Error) {
	stored := t.getStoredResponse(p, sequence)
	if stored == nil {
		return nil, ir.Errorf(ir.CodePruned,
			"producer sequence %d was applied, and its response was acknowledged and dropped", sequence)
	}
	t.block.Work.AddWork(getResponseSize(stored))
	response, isSame := bytes.CutPrefix(stored, operationsHash[:])
	if !isSame {
		return nil, ir.Errorf(ir.CodeIdempotencyConflict,
			"the idempotency key or producer sequence %d was used for different operations; use a new key", sequence)
	}
	return decompressResponse(response), nil
}

func decompressResponse(response []byte) []byte {
	if response[0] != compressedMarker {
		return response
	}
	response, err := s2.Decode(nil, response[1:])
	persist.CheckStored(err)
	return response
}

// getResponseSize returns the length of the response in a value of storeResponse.
func getResponseSize(stored []byte) int {
	response := stored[len(ir.Hash{}):]
	if response[0] != compressedMarker {
		return len(response)
	}
	size, err := s2.DecodedLen(response[1:])
	persist.CheckStored(err)
	return size
}

// releaseResponses deletes the producer's responses up to sequence through: more than one transaction
// adds, and then as many as the budget allows. p.acknowledged says how far it came.
func (t *Table) releaseResponses(p *producer, through uint64) {
	defer t.block.Work.SetClass(t.block.Work.SetClass(block.WorkCleanup))
	for count := 0; p.acknowledged < through && (count < 2 || !t.block.Work.IsSpent()); count++ {
		if t.block.Work.HasReached(2 * block.WorkLimits[block.WorkCleanup]) {
			return
		}
		p.acknowledged++
		t.releaseOverflowFences(p, p.acknowledged)
		key := getResponseKey(p.key, p.acknowledged)
		t.block.Work.AddWork(block.KeyWork)
		if p.responseBytes > 0 {
			size := getResponseSize(t.block.Store.Get(key))
			t.block.Work.AddWork(block.KeyWork + size)
			released := min(p.responseBytes, uint64(responseOverhead+size))
			p.responseBytes -= released
			t.shares.Responses.Release(p.sender, released)
		}
		t.block.Store.Delete(key)
	}
}
