// Package api is the Connect API (gRPC and JSON) that a replica serves to clients.
//
// Handlers run on the HTTP server's goroutines. A scheduler passes their short callbacks to the
// replica's actor, which never waits for a client. Pools bound the memory and the work in flight, with a
// share for each client. docs/reference/api.md describes the API.
package api

import (
	"cmp"
	"context"
	"encoding/json"
	"log/slog"
	"net/http"
	"time"

	"connectrpc.com/connect"

	"github.com/fallowmere/hopgate/internal/inspect"
	"github.com/fallowmere/hopgate/internal/keys"
	"github.com/fallowmere/hopgate/internal/ledger"
	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/proto/hopgate/v1/hopgatev1connect"
	"github.com/fallowmere/hopgate/protocol"
	"github.com/fallowmere/hopgate/registry"
)

// HealthPath answers GET with a Health, and with status 200 only if the replica serves linearizable reads.
const HealthPath = "/healthz"

// MetricsPath is the path of a replica's Prometheus metrics.
const MetricsPath = "/metrics"

// Replica is the part of *ledger.Replica that the API uses. Its machine must be an inspect.Gateway.
type Replica interface {
	Submit(transaction []byte, done func(response []byte, err *ir.Error))
	Read(done func(machine statemachine.Machine, err *ir.Error))
	ReadRevisions(done func(machine statemachine.Machine, err *ir.Error))
	ReadByClock(callerTime ir.Time, done func(machine statemachine.Machine, err *ir.Error))
	Inspect(visit func(machine statemachine.Machine)) (isComplete bool)
	WatchBlocks(changed func()) (cancel func())
	Certify(statement []byte, done func(certificate ir.Quorum, err *ir.Error))
	GetStatus() ledger.Status
	GetNextTick() (delay, interval time.Duration)
}

// Config configures a handler.
type Config struct {
	Ledger    ir.LedgerID
	Replica   Replica
	Protocols protocol.Set
	// Post runs a callback as an event of the replica's actor, and returns false once that has stopped.
	Post func(func()) bool
	// OnRefusal, if set, runs on the actor for each link transaction that the ledger refuses.
	OnRefusal func(submitter keys.Identity, code ir.Code)
	// OnStreamUpdate, if set, runs on the actor with the time from a block's Apply until a stream has sent its update.
	OnStreamUpdate func(delay time.Duration)
	// NewResolutionChecker is called for each transaction of an administrator that has a Resolve operation.
	NewResolutionChecker func() ResolutionChecker
	// GetNewestRegistry returns the newest registry that the process has seen, on any goroutine and
	// also during recovery.
	GetNewestRegistry func() *registry.Registry
	// WaitForSavedRevisions, if set, delays an answer at HealthPath until the host's directory has the revisions that
	// the replica has applied. A command that waits for a healthy replica reads them from there.
	WaitForSavedRevisions func(ctx context.Context)
	Logger                *slog.Logger
	Limits                Limits
	// Handlers maps further http.ServeMux patterns to handlers for authorized callers. A recovering
	// replica may have missed a revocation, so it serves a client only the pattern's entry in RecoveryHandlers.
	Handlers, RecoveryHandlers map[string]http.Handler
}

type server struct {
	Config
	limiter    *limiter
	scheduler  *scheduler
	history    historyCache
	unarchived unarchivedRecord
}

func newServer(config Config) *server {
	config.Logger = cmp.Or(config.Logger, slog.Default())
	return &server{Config: config, limiter: newLimiter(config.Limits), scheduler: newScheduler(config.Post)}
}

func (s *server) newHandler() http.Handler {
	mux := http.NewServeMux()
	mux.Handle(hopgatev1connect.NewLedgerServiceHandler(s,
		// Without compression, the size of a body bounds its memory.
		connect.WithCompression("gzip", nil, nil),
		withStrictJSON(),
		connect.WithConditionalHandlerOptions(func(spec connect.Spec) []connect.HandlerOption {
			return []connect.HandlerOption{connect.WithReadMaxBytes(procedures[spec.Procedure].getMaxRequestSize())}
		}),
	))
	mux.HandleFunc("GET "+HealthPath, s.serveHealth)
	for pattern, handler := range s.Handlers {
		mux.Handle(pattern, s.guardHandler(handler, s.RecoveryHandlers[pattern]))
	}
	return s.addAdmission(mux)
}

// guardHandler refuses revoked and unknown clients. During recovery a client gets recoveryHandler, unless that is nil.
// A process is served without the actor, so that it can profile a replica whose actor is blocked.
func (s *server) guardHandler(handler, recoveryHandler http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		c := getCaller(request.Context())
		running, err := c.handlers.acquire(request.Context(), 1)
		if err != nil {
			http.Error(writer, err.Error(), http.StatusTooManyRequests)
			return
		}
		defer running.close()
		if c.Kind != keys.KindProcess {
			_, err = awaitWithTimeout(request.Context(), s, func(finish func(struct{}, *ir.Error)) {
				finish(struct{}{}, s.peek(c, func(inspect.Gateway) *ir.Error { return nil }))
			})
		}
		switch {
		case err == nil:
			handler.ServeHTTP(writer, request)
		case err == errRecovering && recoveryHandler != nil:
			recoveryHandler.ServeHTTP(writer, request)
		case err.Code == ir.CodeUnauthorized:
			http.Error(writer, err.Error(), http.StatusForbidden)
		default:
			http.Error(writer, err.Error(), http.StatusServiceUnavailable)
		}
	})
}

// Health is the JSON body at HealthPath.
type Health struct {
	// Leader says whether this replica leads; LeaderName names the one that does, if it is known.
	Leader     bool      `json:"leader"`
	LeaderName string    `json:"leader_name"`
	Height     uint64    `json:"height"`
	Recovering bool      `json:"recovering"`
	Error      *ir.Error `json:"error,omitempty"`
}

func (s *server) serveHealth(writer http.ResponseWriter, request *http.Request) {
	_, _, readErr := read(request.Context(), s, func(gateway inspect.Gateway) (struct{}, *ir.Error) {
		return struct{}{}, gateway.CheckRollback()
	})
	if s.WaitForSavedRevisions != nil {
		s.WaitForSavedRevisions(request.Context())
	}
	status, statusErr := s.getStatus(request.Context())
	health := Health{
		Leader:     status.Leader,
		LeaderName: status.LeaderName,
		Height:     status.AppliedHeight,
		Recovering: status.Recovering,
		Error:      cmp.Or(readErr, statusErr),
	}
	writer.Header().Set("Content-Type", "application/json")
	if health.Error != nil && health.Error.Code == ir.CodeUnauthorized {
		writer.WriteHeader(http.StatusForbidden)
	} else if health.Error != nil {
		writer.WriteHeader(http.StatusServiceUnavailable)
	}
	_ = json.NewEncoder(writer).Encode(health) // The client has gone if this fails.
}
