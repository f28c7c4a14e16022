package gateway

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
	c.blockRequests = c.gateway.appendBlockRequest(c.blockRequests, deadline)
}

// appendBlockRequest appends the first time after deadline, unless the current block is after it.
func (g *Gateway) appendBlockRequest(times []ir.Time, deadline time.Time) []ir.Time {
	if deadline.Before(g.block.Time.Std()) {
		return times
	}
	return append(times, ir.Time(deadline.UnixMilli()+1))
}

func (g *Gateway) openBlockRequests() persist.PrefixedStore {
	return persist.PrefixedStore{Store: g.block.Store, Prefix: []byte{persist.PrefixBlockRequest}}
}

// storeBlockRequests schedules a block at or after each of times.
func (g *Gateway) storeBlockRequests(times []ir.Time) {
	for _, requested := range times {
		key, requests := persist.AppendOrdered(nil, uint64(requested)), g.openBlockRequests()
		requests.Set(key, []byte{1})
		g.block.Effects.Write(key)
		g.state.RequestedBlockAt = min(cmp.Or(g.state.RequestedBlockAt, ir.Never), requested)
	}
}

// finishBlockRequests removes the requests that the current block fulfils.
func (g *Gateway) finishBlockRequests() {
	if cmp.Or(g.state.RequestedBlockAt, ir.Never) > g.block.Time {
		return
	}
	requests := g.openBlockRequests()
	for _, pair := range readPairs(requests, nil, blockRequestStepWork) {
		if ir.Time(binary.BigEndian.Uint64(pair.key)) <= g.block.Time {
			requests.Delete(pair.key)
		}
	}
	g.state.RequestedBlockAt = 0
	if next := readPairs(requests, nil, 1); len(next) > 0 {
		g.state.RequestedBlockAt = ir.Time(binary.BigEndian.Uint64(next[0].key))
	}
}
