package inbox

import (
	"cmp"
	"hash/crc32"
	"slices"

	"github.com/fallowmere/hopgate/app"
	"github.com/fallowmere/hopgate/internal/wire"
	"github.com/fallowmere/hopgate/ir"
)

// PartitionCount is the number of partitions that the workers of a group divide.
const PartitionCount = 64

const (
	indexKey       = "groups"
	groupKeyPrefix = "group/"
	leaseKey       = "lease"
)

// GetPartition returns the partition of message: that of its channel, or that of its ID if it is unordered and has
// no channel. The stored cursors depend on this function, so it must never change.
func GetPartition(message *app.Message) int {
	key := message.Channel
	if key == "" && !message.Ordered {
		key = message.ID.String()
	}
	return int(crc32.ChecksumIEEE([]byte(key)) % PartitionCount)
}

// position is a cursor without the offset that a restore adds, so a stored one names the same entry after a restore.
type position uint64

func getPosition(cursor uint64) position { return position(cursor % ir.IncarnationSpan) }

func getCursorOffset(view app.View) uint64 {
	next := view.Queue().Next()
	return next - uint64(getPosition(next))
}

func (p position) getCursor(view app.View) uint64 { return getCursorOffset(view) + uint64(p) }

// groupIndex has each group's lowest committed position, in the order of creation.
type groupIndex []indexEntry

type indexEntry struct {
	name      string
	committed position
}

func loadIndex(view app.View) (index groupIndex) {
	for reader := wire.NewReader(view.Get(indexKey)); reader.Remaining() > 0 && reader.Err() == nil; {
		index = append(index, indexEntry{name: ir.ReadName(reader), committed: position(reader.Uint())})
	}
	return index
}

// findSlowest requires a non-empty index.
func (index groupIndex) findSlowest() indexEntry {
	return slices.MinFunc(index, func(a, b indexEntry) int { return cmp.Compare(a.committed, b.committed) })
}

// storeIndex also releases the entries that every group has committed.
func storeIndex(ctx app.Context, index groupIndex) {
	var encoded []byte
	for _, entry := range index {
		encoded = wire.AppendUint(wire.AppendBytes(encoded, entry.name), entry.committed)
	}
	ctx.Set(indexKey, encoded)
	if len(index) > 0 {
		ctx.Release(index.findSlowest().committed.getCursor(ctx) + 1)
	}
}

// group is the stored state of a consumer group.
type group struct {
	name, creator string
	// progressAt is the last time at which the lowest committed position rose, or was that of the newest entry.
	progressAt ir.Time
	partitions [PartitionCount]partition
	// workers is in the order of joining.
	workers []worker
}

type partition struct {
	committed position
	// lease is that of the worker that holds the partition, or 0.
	lease uint64
}

type worker struct {
	name, client string
	lease        uint64
	timeout      ir.Duration
	expiresAt    ir.Time
}

func getTime(view app.View) ir.Time { return ir.Time(view.Time().UnixMilli()) }

// loadGroup returns nil for an unknown name. The group has no workers from before a restore.
func loadGroup(view app.View, name string) *group {
	encoded := view.Get(groupKeyPrefix + name)
	if encoded == nil {
		return nil
	}
	reader := wire.NewReader(encoded)
	reader.Version(version)
	g := &group{name: name, creator: ir.ReadName(reader), progressAt: ir.Time(reader.Uint())}
	for index := range g.partitions {
		g.partitions[index] = partition{committed: position(reader.Uint()), lease: reader.Uint()}
	}
	for range reader.Count(1) {
		g.workers = append(g.workers, worker{
			name: ir.ReadName(reader), client: ir.ReadName(reader), lease: reader.Uint(),
			timeout: ir.Duration(reader.Uint()), expiresAt: ir.Time(reader.Uint()),
		})
	}
	if err := reader.Finish(); err != nil {
		panic(err)
	}
	g.removeWorkers(func(w worker) bool { return w.lease <= view.GetIncarnation().GetOffset() })
	return g
}

// storeGroup also updates the index.
func storeGroup(ctx app.Context, g *group) {
	index, entry := loadIndex(ctx), indexEntry{name: g.name, committed: g.getCommitted()}
	stored := slices.IndexFunc(index, func(other indexEntry) bool { return other.name == g.name })
	switch {
	case stored < 0:
		g.progressAt = getTime(ctx)
		storeIndex(ctx, append(index, entry))
	case index[stored] != entry:
		g.progressAt, index[stored] = getTime(ctx), entry
		storeIndex(ctx, index)
	case entry.committed == getPosition(ctx.Queue().Next()-1):
		g.progressAt = getTime(ctx)
	}
	encoded := wire.AppendUint(wire.AppendBytes([]byte{version}, g.creator), g.progressAt)
	for _, p := range g.partitions {
		encoded = wire.AppendUint(wire.AppendUint(encoded, p.committed), p.lease)
	}
	encoded = wire.AppendUint(encoded, len(g.workers))
	for _, w := range g.workers {
		encoded = wire.AppendUint(wire.AppendBytes(wire.AppendBytes(encoded, w.name), w.client), w.lease)
		encoded = wire.AppendUint(wire.AppendUint(encoded, w.timeout), w.expiresAt)
	}
	ctx.Set(groupKeyPrefix+g.name, encoded)
}

// getCommitted returns the position up to which the group has committed every entry.
func (g *group) getCommitted() position {
	return slices.MinFunc(g.partitions[:], func(a, b partition) int { return cmp.Compare(a.committed, b.committed) }).committed
}

// findLease returns the index of the worker with lease, or -1.
func (g *group) findLease(lease uint64) int {
	return slices.IndexFunc(g.workers, func(w worker) bool { return w.lease == lease })
}

// removeWorkers also frees their partitions.
func (g *group) removeWorkers(shouldRemove func(worker) bool) {
	g.workers = slices.DeleteFunc(g.workers, func(w worker) bool {
		if !shouldRemove(w) {
			return false
		}
		g.movePartitions(w.lease, 0, PartitionCount)
		return true
	})
}

func (g *group) removeExpiredWorkers(now ir.Time, exemptLease uint64) {
	g.removeWorkers(func(w worker) bool { return w.expiresAt < now && w.lease != exemptLease })
}

// movePartitions gives up to count partitions of the lease from to the lease to, and returns their number.
func (g *group) movePartitions(from, to uint64, count int) (movedCount int) {
	for index := range g.partitions {
		if p := &g.partitions[index]; p.lease == from && movedCount < count {
			p.lease = to
			movedCount++
		}
	}
	return movedCount
}

func (g *group) countPartitions(lease uint64) (count int) {
	for _, p := range g.partitions {
		if p.lease == lease {
			count++
		}
	}
	return count
}

// getShare returns the number of partitions that the worker at index has in a balanced group.
func (g *group) getShare(index int) int {
	return (PartitionCount + len(g.workers) - 1 - index) / len(g.workers)
}

// replaceLease gives the worker at index a new lease with its share, as far as its own and the free partitions
// suffice. It takes none from another worker, which may be processing an entry.
func (g *group) replaceLease(index int, lease uint64) {
	w, missingCount := &g.workers[index], g.getShare(index)
	if w.lease != 0 {
		missingCount -= g.movePartitions(w.lease, lease, missingCount)
		g.movePartitions(w.lease, 0, PartitionCount)
	}
	g.movePartitions(0, lease, missingCount)
	w.lease = lease
}

// shouldRejoin reports whether replaceLease would change the partitions of the worker at index.
func (g *group) shouldRejoin(index int) bool {
	count, share := g.countPartitions(g.workers[index].lease), g.getShare(index)
	return count > share || count < share && g.countPartitions(0) > 0
}
