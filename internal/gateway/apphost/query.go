package apphost

import (
	"iter"
	"slices"

	"github.com/fallowmere/hopgate/internal/inspect"
	"github.com/fallowmere/hopgate/ir"
)

// queryStepWork is the work after which a query is suspended, so that blocks and other requests get the event loop.
const queryStepWork = 256 << 10

// applicationQuery implements inspect.Query. Its handler is a coroutine, so it never runs in parallel with a block.
type applicationQuery struct {
	host        *Host
	application *Application
	request     []byte

	// view, resume and stop are nil unless the handler has started.
	view   *queryView
	resume func() (struct{}, bool)
	stop   func()
	result inspect.QueryResult
}

// OpenQuery implements the method of inspect.Gateway.
func (h *Host) OpenQuery(name string, request []byte) (inspect.Query, *ir.Error) {
	application, err := h.GetApplication(name)
	if err != nil {
		return nil, err
	}
	return &applicationQuery{host: h, application: application, request: request}, nil
}

// QueryApplication implements the method of inspect.Gateway.
func (h *Host) QueryApplication(name string, request []byte) ([]byte, *ir.Error) {
	query, err := h.OpenQuery(name, request)
	if err != nil {
		return nil, err
	}
	defer query.Close()
	for {
		if result, isDone := query.RunStep(); isDone {
			return result.Response, result.Err
		}
	}
}

func (q *applicationQuery) RunStep() (result inspect.QueryResult, isDone bool) {
	if q.view == nil || q.view.isObsolete() {
		q.Close()
		q.startHandler()
	}
	defer q.host.block.SuspendWorkMeter()()
	if q.view.err == nil {
		if _, isSuspended := q.resume(); isSuspended {
			return result, false
		}
	}
	if q.view.err != nil { // the handler may have recovered the view's panic
		return inspect.QueryResult{Err: q.view.err}, true
	}
	return q.result, true
}

func (q *applicationQuery) startHandler() {
	h, a := q.host, q.application
	q.view = h.newQueryView(a)
	a.queryViews = append(a.queryViews, q.view)
	q.resume, q.stop = iter.Pull(func(yield func(struct{}) bool) {
		q.view.yield = yield
		response, err := h.callApplicationCode(a, func() ([]byte, error) {
			return a.handlers.Query(q.view, slices.Clone(q.request)) // a restart needs the unchanged request
		})
		q.result = inspect.QueryResult{Response: response, Err: ir.AsError(err, ir.CodeApplicationError)}
	})
}

func (q *applicationQuery) Close() {
	if q.view == nil {
		return
	}
	defer q.host.block.SuspendWorkMeter()()
	views := &q.application.queryViews
	*views = slices.DeleteFunc(*views, func(view *queryView) bool { return view == q.view })
	q.stop()
	q.view, q.resume, q.stop = nil, nil, nil
}
