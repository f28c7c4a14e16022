package api

import (
	"context"
	"strings"

	"github.com/fallowmere/hopgate/ir"
)

const (
	// A response counts its protobuf size times a factor: for the records that it was made from, its
	// encoding, and the copies that the encoder makes. JSON has bytes in base64 and repeats field names.
	protobufExpansion = 3
	jsonExpansion     = 6
	// smallResponseSize is covered by requestOverhead, so a status never waits behind pages.
	smallResponseSize = 2 << 10
	// estimatedPageSize is reserved for a page that has to wait before its size is known.
	estimatedPageSize = 2 * maxPageBytes
)

// errMemoryPending means that an attempt must be repeated once its memory is reserved. No client sees it.
var errMemoryPending = ir.Errorf(ir.CodeOverloaded, "the response waits for memory")

// responseMemory is the memory of the response that a request is making or writing.
//
// Often only the read tells a response's size. The actor therefore reads, tries to reserve, and drops
// the value if that fails. So at most one value per replica exists without a reservation, and one per
// slot of limiter.longQueryPool.
type responseMemory struct {
	reservation
	expansion int
	// neededBytes is the amount that the last errMemoryPending was about.
	neededBytes int
}

func getExpansion(contentType string) int {
	if strings.Contains(strings.ToLower(contentType), "json") {
		return jsonExpansion
	}
	return protobufExpansion
}

// reserve sets the reservation to that of a response of size bytes, or fails with errMemoryPending.
func (m *responseMemory) reserve(size int) *ir.Error {
	if m.neededBytes = max(size-smallResponseSize, 0) * m.expansion; !m.tryResize(m.neededBytes) {
		return errMemoryPending
	}
	return nil
}

// checkBacklog fails with errMemoryPending if a page would be dropped anyway, which saves reading it.
func (c *caller) checkBacklog() *ir.Error {
	if c.procedure.hasPages && c.response.mustWait() {
		c.response.neededBytes = estimatedPageSize * c.response.expansion
		return errMemoryPending
	}
	return nil
}

// retryWithMemory repeats attempt, after a wait for the memory, while it fails with errMemoryPending.
func retryWithMemory[T any](ctx context.Context, attempt func() (T, *ir.Error)) (none T, err *ir.Error) {
	memory := &getCaller(ctx).response
	for err == nil {
		if value, attemptErr := attempt(); attemptErr != errMemoryPending {
			return value, attemptErr
		}
		err = memory.waitFor(ctx, memory.neededBytes)
	}
	return none, err
}
