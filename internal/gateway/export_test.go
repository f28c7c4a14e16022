package gateway

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/fallowmere/hopgate/internal/gateway/block"
	"github.com/fallowmere/hopgate/internal/gateway/seqset"
	"github.com/fallowmere/hopgate/internal/gateway/source"
	"github.com/fallowmere/hopgate/internal/gateway/streamrules"
)

// SetMaxOwnedChannels sets the limit until the end of t, which must not be parallel.
func SetMaxOwnedChannels(t *testing.T, limit uint64) {
	previous := source.MaxOwnedChannels
	source.MaxOwnedChannels = limit
	t.Cleanup(func() { source.MaxOwnedChannels = previous })
}

// RetainedDigests is seqset.RetainedDigests.
const RetainedDigests = seqset.RetainedDigests

// CountKeys returns the number of the store's keys that contain text.
func (g *Gateway) CountKeys(text string) (count int) {
	g.block.Store.Scan([]byte{0}, []byte{0xff}, func(key, _ []byte) bool {
		if bytes.Contains(key, []byte(text)) {
			count++
		}
		return true
	})
	return count
}

// SetMaxChannelsV1 sets the limit until the end of t, which must not be parallel.
func SetMaxChannelsV1(t *testing.T, limit uint64) {
	previous := streamrules.MaxChannelsV1
	streamrules.MaxChannelsV1 = limit
	t.Cleanup(func() { streamrules.MaxChannelsV1 = previous })
}

// MeasureWork returns the work that read adds, which includes the bytes of each message that it loads.
func (g *Gateway) MeasureWork(read func()) int {
	before := g.block.Work.GetUsed()
	read()
	return g.block.Work.GetUsed() - before
}

// MeasureCheckpointCopies returns the size of all links' copies of checkpoints.
func (g *Gateway) MeasureCheckpointCopies() (size uint64) {
	for _, link := range g.state.Outbound {
		size += g.block.Store.Queue(fmt.Sprint("batch_checkpoints/", uint64(link.Link))).Size()
	}
	return size
}

// SetWorkLimits sets the budgets of block.WorkClients and block.WorkTimers until the end of t, which must not be parallel.
func SetWorkLimits(t *testing.T, clientLimit, timerLimit int) {
	previous := block.WorkLimits
	block.WorkLimits[block.WorkClients], block.WorkLimits[block.WorkTimers] = clientLimit, timerLimit
	t.Cleanup(func() { block.WorkLimits = previous })
}

// GetResponseBytes returns what client has used of its share of stored responses.
func (g *Gateway) GetResponseBytes(client string) uint64 {
	return g.state.Shares.Responses.Used.Get(client)
}
