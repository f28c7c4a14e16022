package apphost

import (
	"bytes"
	"time"

	"github.com/fallowmere/hopgate/app"
	"github.com/fallowmere/hopgate/internal/gateway/block"
	"github.com/fallowmere/hopgate/internal/gateway/persist"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

const (
	// maxRetainedPairWork bounds the previous values that a queryView retains, and maxRetainedRecordWork the
	// released records.
	maxRetainedPairWork, maxRetainedRecordWork = 64 << 20, 16 << 20
	// firstScanPageWork is what a scan reads ahead at first. Each further page doubles it, up to queryStepWork.
	firstScanPageWork = 4 * block.KeyWork
)

var errQueryOutdated = ir.Errorf(ir.CodeOverloaded,
	"blocks overwrote more than %d bytes of the application's keys, or released more than %d of its queue, "+
		"during the query; retry later, or read less", maxRetainedPairWork, maxRetainedRecordWork)

var errQueryClosed = ir.Errorf(ir.CodeUnavailable, "the query was closed")

// queryView implements app.View. It shows the state at its creation, whatever blocks are applied while its query is
// suspended: they first pass it what they overwrite or release. It holds no iterator of the store meanwhile.
type queryView struct {
	host        *Host
	application *Application
	registry    *registry.Registry
	ledger      *registry.Ledger
	time        ir.Time
	keyspace    uint64
	// store has the previous values as its writes.
	store                                persist.OverlayStore
	queueFirst, queueNext, queueSize     uint64
	releasedRecords                      [][]byte // from queueFirst on
	retainedPairWork, retainedRecordWork int

	yield    func(struct{}) bool
	stepWork int
	// err, once set, ends the query.
	err *ir.Error
}

func (h *Host) newQueryView(a *Application) *queryView {
	return &queryView{
		host: h, application: a, registry: h.block.Registry, ledger: h.block.Ledger, time: h.block.Time,
		keyspace: a.state.Keyspace, store: persist.OverlayStore{Base: a.store},
		queueFirst: a.queue.First(), queueNext: a.queue.Next(), queueSize: a.queue.Size(),
	}
}

// isObsolete reports whether a migration has replaced the view's keys, or a restore its queue indices.
func (v *queryView) isObsolete() bool {
	return v.keyspace != v.application.state.Keyspace || v.ledger.Incarnation != v.host.block.Ledger.Incarnation
}

// retainState must precede the commit of a handler's effects.
func (v *queryView) retainState(handler *handlerContext) {
	if v.err != nil || v.isObsolete() {
		return
	}
	handler.store.Writes.Scan(func(key string, _ []byte) bool {
		if _, isRetained := v.store.Writes.Get(key); !isRetained {
			previous := v.store.Base.Get([]byte(key))
			v.store.Writes.Set(key, previous)
			v.retainedPairWork += block.KeyWork + len(key) + len(previous)
		}
		return v.retainedPairWork <= maxRetainedPairWork
	})
	if v.retainedPairWork > maxRetainedPairWork {
		v.err = errQueryOutdated
	}
	end := min(handler.releaseBefore, v.queueNext)
	for index := v.getRetainedEnd(); index < end && v.retainedRecordWork <= maxRetainedRecordWork; index++ {
		record := v.application.queue.Read(index)
		v.releasedRecords = append(v.releasedRecords, record)
		v.retainedRecordWork += block.KeyWork + len(record)
	}
}

// getRetainedEnd returns the index after the last of releasedRecords.
func (v *queryView) getRetainedEnd() uint64 { return v.queueFirst + uint64(len(v.releasedRecords)) }

// AddWork suspends the handler at the end of a step, and ends it once err is set.
func (v *queryView) addWork(work int) {
	if v.stepWork += work; v.stepWork >= queryStepWork && v.err == nil {
		if v.stepWork = 0; !v.yield(struct{}{}) {
			v.err = errQueryClosed
		}
	}
	if v.err != nil {
		panic(ErrHandlerWork) // callApplicationCode does not report this value as the application's panic
	}
}

func (v *queryView) Ledger() string                 { return v.ledger.Name }
func (v *queryView) Ledgers() []string              { return listLedgerNames(v.registry) }
func (v *queryView) Time() time.Time                { return v.time.Std().UTC() }
func (v *queryView) GetIncarnation() ir.Incarnation { return v.ledger.Incarnation }
func (v *queryView) Queue() app.QueueReader         { return (*queryQueue)(v) }

func (v *queryView) Get(key string) []byte {
	v.addWork(block.KeyWork + len(key))
	value := v.store.Get([]byte(key))
	v.stepWork += len(value)
	return bytes.Clone(value)
}

func (v *queryView) Scan(prefix, after string, visit func(key string, value []byte) bool) {
	start := getScanStart(prefix, after)
	for pageWork := firstScanPageWork; ; pageWork = min(2*pageWork, queryStepWork) {
		v.addWork(block.MessageWork)
		page := readPairs(&v.store, start, pageWork)
		if len(page) == 0 {
			return
		}
		for _, pair := range page {
			v.stepWork += pair.getWork()
		}
		for _, pair := range page {
			if !bytes.HasPrefix(pair.key, []byte(prefix)) || !visit(string(pair.key), pair.value) {
				return
			}
		}
		start = page[len(page)-1].getNextKey()
	}
}

// queryQueue is the application's queue in a queryView.
type queryQueue queryView

func (q *queryQueue) First() uint64 { return q.queueFirst }
func (q *queryQueue) Next() uint64  { return q.queueNext }
func (q *queryQueue) Size() uint64  { return q.queueSize }

func (q *queryQueue) Read(index uint64) (record []byte) {
	view := (*queryView)(q)
	view.addWork(block.KeyWork)
	switch {
	case index < q.queueFirst || index >= q.queueNext:
	case index < view.getRetainedEnd():
		record = q.releasedRecords[index-q.queueFirst]
	case index < q.application.queue.First():
		q.err = errQueryOutdated
		view.addWork(0)
	default:
		record = q.application.queue.Read(index)
	}
	q.stepWork += len(record)
	return bytes.Clone(record)
}
