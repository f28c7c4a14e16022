package apphost

import (
	"cmp"
	"encoding/binary"
	"time"

	"github.com/fallowmere/hopgate/internal/gateway/block"
	"github.com/fallowmere/hopgate/internal/gateway/persist"
	"github.com/fallowmere/hopgate/ir"
)

// blockRequestStepWork bounds the requests that one block removes.
const blockRequestStepWork = 256 * block.KeyWork

func (c *handlerContext) RequestBlock(deadline time.Time) {
	c.addWork(block.KeyWork)
	c.blockRequests = c.host.appendBlockRequest(c.blockRequests, deadline)
}

// appendBlockRequest appends the first time after deadline, unless the current block is after it.
func (h *Host) appendBlockRequest(times []ir.Time, deadline time.Time) []ir.Time {
	if deadline.Before(h.block.Time.Std()) {
		return times
	}
	return append(times, ir.Time(deadline.UnixMilli()+1))
}

func (h *Host) openBlockRequests() persist.PrefixedStore {
	return persist.PrefixedStore{Store: h.block.Store, Prefix: []byte{persist.PrefixBlockRequest}}
}

// storeBlockRequests schedules a block at or after each of times.
func (h *Host) storeBlockRequests(times []ir.Time) {
	for _, requested := range times {
		key, requests := persist.AppendOrdered(nil, uint64(requested)), h.openBlockRequests()
		requests.Set(key, []byte{1})
		h.block.Effects.Write(key)
		h.state.RequestedBlockAt = min(cmp.Or(h.state.RequestedBlockAt, ir.Never), requested)
	}
}

// FinishBlockRequests removes the requests that the current block fulfils.
func (h *Host) FinishBlockRequests() {
	if cmp.Or(h.state.RequestedBlockAt, ir.Never) > h.block.Time {
		return
	}
	requests := h.openBlockRequests()
	for _, pair := range readPairs(requests, nil, blockRequestStepWork) {
		if ir.Time(binary.BigEndian.Uint64(pair.key)) <= h.block.Time {
			requests.Delete(pair.key)
		}
	}
	h.state.RequestedBlockAt = 0
	if next := readPairs(requests, nil, 1); len(next) > 0 {
		h.state.RequestedBlockAt = ir.Time(binary.BigEndian.Uint64(next[0].key))
	}
}
