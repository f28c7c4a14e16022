package gateway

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
	gateway     *Gateway
	application *application
	request     []byte

	// view, resume and stop are nil unless the handler has started.
	view   *queryView
	resume func() (struct{}, bool)
	stop   func()
	result inspect.QueryResult
}

// OpenQuery implements inspect.Gateway.
func (g *Gateway) OpenQuery(name string, request []byte) (inspect.Query, *ir.Error) {
	application, err := g.getApplication(name)
	if err != nil {
		return nil, err
	}
	return &applicationQuery{gateway: g, application: application, request: request}, nil
}

// QueryApplication implements inspect.Gateway.
func (g *Gateway) QueryApplication(name string, request []byte) ([]byte, *ir.Error) {
	query, err := g.OpenQuery(name, request)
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
	defer q.gateway.block.SuspendWorkMeter()()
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
	g, a := q.gateway, q.application
	q.view = g.newQueryView(a)
	a.queryViews = append(a.queryViews, q.view)
	q.resume, q.stop = iter.Pull(func(yield func(struct{}) bool) {
		q.view.yield = yield
		response, err := g.callApplicationCode(a, func() ([]byte, error) {
			return a.handlers.Query(q.view, slices.Clone(q.request)) // a restart needs the unchanged request
		})
		q.result = inspect.QueryResult{Response: response, Err: ir.AsError(err, ir.CodeApplicationError)}
	})
}

func (q *applicationQuery) Close() {
	if q.view == nil {
		return
	}
	defer q.gateway.block.SuspendWorkMeter()()
	views := &q.application.queryViews
	*views = slices.DeleteFunc(*views, func(view *queryView) bool { return view == q.view })
	q.stop()
	q.view, q.resume, q.stop = nil, nil, nil
}
