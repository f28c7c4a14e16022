// Package api is the Connect API (gRPC and JSON) that a replica serves to clients.
//
// Handlers run on the HTTP server's goroutines. They post short callbacks to the replica's actor,
// which never waits for a client, and decode and encode outside it. docs/api.md describes the API.
package api

import (
	"cmp"
	"context"
	"encoding/json"
	"io"
	"log/slog"
	"net/http"
	"strconv"

	"connectrpc.com/connect"

	"github.com/fallowmere/hopgate/internal/inspect"
	"github.com/fallowmere/hopgate/internal/keys"
	"github.com/fallowmere/hopgate/internal/ledger"
	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/ir"
	hopgatev1 "github.com/fallowmere/hopgate/proto/hopgate/v1"
	"github.com/fallowmere/hopgate/proto/hopgate/v1/hopgatev1connect"
	"github.com/fallowmere/hopgate/registry"
)

// HealthPath answers GET with a Health, and with status 200 only if a linearizable read works.
const HealthPath = "/healthz"

// MetricsPath is the path of a replica's Prometheus metrics.
const MetricsPath = "/metrics"

// Replica is the part of *ledger.Replica that the API uses. Its machine must be an inspect.Gateway.
type Replica interface {
	Submit(transaction []byte, done func(response []byte, err *ir.Error))
	Read(done func(machine statemachine.Machine, err *ir.Error))
	ReadByClock(callerTime ir.Time, done func(machine statemachine.Machine, err *ir.Error))
	Inspect(visit func(machine statemachine.Machine)) (isComplete bool)
	WatchBlocks(changed func()) (cancel func())
	Certify(statement []byte, done func(certificate ir.Quorum, err *ir.Error))
	GetStatus() ledger.Status
}

// Config configures a handler.
type Config struct {
	Ledger  ir.LedgerID
	Replica Replica
	// Post runs a callback as an event of the replica's actor, and returns false once that has stopped.
	Post func(func()) bool
	// GetNewestRegistry returns the newest registry that the process has seen, on any goroutine and
	// also during recovery.
	GetNewestRegistry func() *registry.Registry
	Logger            *slog.Logger
	Limits            Limits
	// Handlers maps further http.ServeMux patterns to handlers for authorized callers. A recovering
	// replica may have missed a revocation, so it serves a client only the pattern's entry in RecoveryHandlers.
	Handlers, RecoveryHandlers map[string]http.Handler
}

type server struct {
	Config
	limiter *limiter
}

// NewHandler returns the API's handler. Serve it over mutual TLS, with HTTP/2 for gRPC and for SubmitStream.
func NewHandler(config Config) http.Handler {
	config.Logger = cmp.Or(config.Logger, slog.Default())
	s := &server{Config: config, limiter: newLimiter(config.Limits)}
	mux := http.NewServeMux()
	mux.Handle(hopgatev1connect.NewLedgerServiceHandler(s,
		connect.WithCompression("gzip", nil, nil),
		connect.WithConditionalHandlerOptions(func(spec connect.Spec) []connect.HandlerOption {
			return []connect.HandlerOption{connect.WithReadMaxBytes(getMaxRequestSize(spec.Procedure))}
		}),
	))
	mux.HandleFunc("GET "+HealthPath, s.serveHealth)
	for pattern, handler := range config.Handlers {
		mux.Handle(pattern, s.guardHandler(handler, config.RecoveryHandlers[pattern]))
	}
	errorWriter := connect.NewErrorWriter()
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		admitted, release, err := s.admit(request)
		if err != nil {
			s.Logger.Debug("API request refused", "path", request.URL.Path, "peer", request.RemoteAddr, "error", err)
			_ = errorWriter.Write(writer, request, toRPCError(err)) // The client has gone if this fails.
			return
		}
		defer release()
		mux.ServeHTTP(writer, request.WithContext(context.WithValue(request.Context(), callerKey{}, admitted)))
	})
}

type callerKey struct{}

// caller is the holder of a certificate from the network's authority.
type caller struct {
	keys.Identity
	*quota
	// body is the request's. Closing it interrupts a read.
	body io.Closer
	// clientTime is the value of hopgatev1.ClientTimeHeader, or 0.
	clientTime ir.Time
}

func getCaller(ctx context.Context) caller { return ctx.Value(callerKey{}).(caller) }

func (s *server) admit(request *http.Request) (admitted caller, release func(), refusal *ir.Error) {
	if request.TLS == nil {
		return caller{}, nil, ir.Errorf(ir.CodeUnauthorized, "the API needs mutual TLS")
	}
	identity, err := keys.GetPeerIdentity(*request.TLS)
	if err != nil {
		return caller{}, nil, ir.AsError(err, ir.CodeUnauthorized)
	}
	if err := checkRevocation(identity, s.GetNewestRegistry()); err != nil {
		return caller{}, nil, err
	}
	admitted = caller{Identity: identity, quota: s.limiter.getQuota(identity), body: request.Body}
	if text := request.Header.Get(hopgatev1.ClientTimeHeader); text != "" && !isStream(request.URL.Path) {
		milliseconds, err := strconv.ParseUint(text, 10, 63)
		if err != nil {
			return caller{}, nil, ir.Errorf(ir.CodeInvalidArgument, "header %s is %.40q, expected a Unix time in milliseconds", hopgatev1.ClientTimeHeader, text)
		}
		admitted.clientTime = ir.Time(milliseconds)
	}
	release, refusal = admitted.acquire(request.URL.Path)
	return admitted, release, refusal
}

func checkRevocation(identity keys.Identity, current *registry.Registry) *ir.Error {
	if identity.Kind == keys.KindProcess {
		return identity.CheckGeneration(current.GetGeneration(identity.Name))
	}
	if record := current.GetClient(identity.Name); record != nil && record.Revoked {
		return newRevokedError(identity.Name)
	}
	return nil
}

func newRevokedError(clientName string) *ir.Error {
	return ir.Errorf(ir.CodeUnauthorized, "client %q is revoked; use another client", clientName)
}

// authorize returns machine's gateway if the caller may use it. It runs on the actor.
func (c caller) authorize(machine statemachine.Machine) (inspect.Gateway, *ir.Error) {
	if machine == nil {
		return nil, errRecovering
	}
	gateway := machine.(inspect.Gateway)
	if c.Kind == keys.KindProcess { // A stream may outlive the check in admit.
		return gateway, c.CheckGeneration(gateway.GetRegistry().GetGeneration(c.Name))
	}
	switch record := gateway.GetRegistry().GetClient(c.Name); {
	case record == nil:
		return nil, ir.Errorf(ir.CodeUnauthorized, "client %q is not in this ledger's registry; an operator must add it", c.Name)
	case record.Revoked:
		return nil, newRevokedError(c.Name)
	}
	return gateway, nil
}

// guardHandler refuses revoked and unknown clients. During recovery a client gets recoveryHandler, unless that is nil.
// A process is served without the actor, so that it can profile a replica whose actor is blocked.
func (s *server) guardHandler(handler, recoveryHandler http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		var err *ir.Error
		if c := getCaller(request.Context()); c.Kind != keys.KindProcess {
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
	_, _, readErr := read(request.Context(), s, func(inspect.Gateway) (struct{}, *ir.Error) { return struct{}{}, nil })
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
