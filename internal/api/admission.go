package api

import (
	"cmp"
	"context"
	"net/http"
	"runtime/debug"
	"strconv"
	"strings"

	"connectrpc.com/connect"

	"github.com/fallowmere/hopgate/internal/inspect"
	"github.com/fallowmere/hopgate/internal/keys"
	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/ir"
	hopgatev1 "github.com/fallowmere/hopgate/proto/hopgate/v1"
	"github.com/fallowmere/hopgate/registry"
)

// requestOverhead is the memory that a request counts for its goroutine, headers and buffers.
const requestOverhead = 15 << 10

type callerKey struct{}

// caller is one request of the holder of a certificate from the network's authority.
type caller struct {
	keys.Identity
	*quota
	procedure procedure
	// memory is the request's part of quota.requestBytes, and answers that of quota.answerBytes.
	memory, answers reservation
	response        responseMemory
	// body is the request's. Closing it interrupts a read.
	body meteredBody
	// clientTime is the value of hopgatev1.ClientTimeHeader, or 0.
	clientTime ir.Time
	// findNewerRegistry is the method of the server.
	findNewerRegistry func(installed *registry.Registry) *registry.Registry
}

func getCaller(ctx context.Context) *caller { return ctx.Value(callerKey{}).(*caller) }

func (s *server) newCaller(identity keys.Identity, called procedure, request *http.Request) *caller {
	c := &caller{Identity: identity, quota: s.limiter.getQuota(identity), procedure: called, findNewerRegistry: s.findNewerRegistry}
	c.memory.account, c.answers.account = &c.requestBytes, &c.answerBytes
	c.response.account, c.response.expansion = &c.responseBytes, getExpansion(request.Header.Get("Content-Type"))
	c.body = meteredBody{
		ReadCloser: request.Body, memory: &c.memory,
		maxSize: called.getMaxRequestSize(), mayIdle: called.isStream && called.hasTransactions,
		hasEnvelopes: called.isStream || strings.HasPrefix(request.Header.Get("Content-Type"), "application/grpc"),
	}
	return c
}

// addAdmission returns a handler that passes to next only the requests that the caller's role and
// limits allow, before their bodies are read.
func (s *server) addAdmission(next http.Handler) http.Handler {
	errorWriter := connect.NewErrorWriter()
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		defer s.logPanic(request)
		timed := &timedWriter{ResponseWriter: writer}
		timed.stall.setDeadline = http.NewResponseController(writer).SetWriteDeadline
		defer timed.stall.close()
		c, err := s.identifyCaller(request)
		if err == nil {
			err = checkConnection(writer, request)
		}
		if err == nil {
			err = s.serveCaller(c, next, timed, request)
		}
		if err != nil {
			s.Logger.Debug("API request refused", "path", request.URL.Path, "peer", request.RemoteAddr, "error", err)
			writeRefusal(errorWriter, timed, request, err)
		}
	})
}

// logPanic must be deferred. net/http would log the panic with the failed handshakes, at the debug level.
func (s *server) logPanic(request *http.Request) {
	if recovered := recover(); recovered != nil {
		s.Logger.Error("API handler panicked", "path", request.URL.Path, "panic", recovered, "stack", string(debug.Stack()))
		panic(http.ErrAbortHandler)
	}
}

// writeRefusal closes the connection instead if its client has too many refusals that it does not read.
func writeRefusal(errorWriter *connect.ErrorWriter, writer *timedWriter, request *http.Request, err *ir.Error) {
	if socket, ok := request.Context().Value(connectionKey{}).(*connection); ok {
		unread := reservation{account: &socket.owner.Load().refusals}
		defer unread.close()
		if !unread.tryAdd(1) {
			socket.Close()
			return
		}
	}
	_ = errorWriter.Write(writer, request, toRPCError(err)) // The client has gone if this fails.
	writer.flushRemainder()
}

func (s *server) identifyCaller(request *http.Request) (*caller, *ir.Error) {
	if request.TLS == nil {
		return nil, ir.Errorf(ir.CodeUnauthorized, "the API needs mutual TLS")
	}
	identity, err := keys.GetPeerIdentity(*request.TLS)
	if err != nil {
		return nil, ir.AsError(err, ir.CodeUnauthorized)
	}
	if err := CheckRevocation(identity, s.GetNewestRegistry()); err != nil {
		return nil, err
	}
	called, ok := findProcedure(request.URL.Path)
	if !ok {
		return nil, ir.Errorf(ir.CodeUnauthorized, "path %.200q is no part of the API", request.URL.Path)
	}
	if request.Method != http.MethodPost && request.ContentLength != 0 {
		return nil, ir.Errorf(ir.CodeInvalidArgument, "method is %.20q, and only POST has a body", request.Method)
	}
	c := s.newCaller(identity, called, request)
	if text := request.Header.Get(hopgatev1.ClientTimeHeader); text != "" && !called.isStream {
		milliseconds, err := strconv.ParseUint(text, 10, 63)
		if err != nil {
			return nil, ir.Errorf(ir.CodeInvalidArgument, "header %s is %.40q, expected a Unix time in milliseconds",
				hopgatev1.ClientTimeHeader, text)
		}
		c.clientTime = ir.Time(milliseconds)
	}
	return c, nil
}

// serveCaller calls next unless it returns a refusal, and then releases all that the request holds.
func (s *server) serveCaller(
	c *caller, next http.Handler, writer *timedWriter, request *http.Request,
) *ir.Error {
	release, err := c.acquire(c.procedure.isStream)
	if err != nil {
		return err
	}
	defer release()
	defer c.memory.close()
	defer c.answers.close()
	defer c.response.close()
	if !c.memory.tryAdd(requestOverhead) || !c.body.reserve(int(request.ContentLength)) {
		return c.requestBytes.newOverloadedError()
	}
	request = request.WithContext(context.WithValue(request.Context(), callerKey{}, c))
	if err := s.checkRole(request.Context(), c); err != nil {
		return err
	}
	c.body.stall.setDeadline = http.NewResponseController(writer).SetReadDeadline
	defer c.body.stall.close()
	request.Body = &c.body
	next.ServeHTTP(writer, request)
	writer.flushRemainder()
	return nil
}

// checkRole refuses a client whose role does not permit the procedure, whatever its handler does.
// This replica may lack the revision that raised the role, so a linearizable read confirms a refusal.
func (s *server) checkRole(ctx context.Context, c *caller) *ir.Error {
	if c.Kind == keys.KindProcess && c.procedure.role == registry.ClientReader {
		// A replica reads another ledger to check a resolution.
		if process := s.GetNewestRegistry().GetProcess(c.Name); process != nil && process.Role != registry.RoleReplica {
			return ir.Errorf(ir.CodeUnauthorized, "agent %s may not read messages or application state; use a client with the role reader", c.Name)
		}
	}
	record := s.GetNewestRegistry().GetClient(c.Name)
	if c.Kind == keys.KindProcess || record != nil && record.CheckRole(c.procedure.role) == nil ||
		c.procedure.role == registry.ClientMonitor { // Health needs no quorum; authorize refuses an unknown client.
		return nil
	}
	_, _, err := read(ctx, s, func(inspect.Gateway) (struct{}, *ir.Error) { return struct{}{}, nil })
	return err
}

// findNewerRegistry returns the process's newest registry if installed lacks one of its revisions, and otherwise nil.
func (s *server) findNewerRegistry(installed *registry.Registry) *registry.Registry {
	if s.GetNewestRegistry == nil || s.GetNewestRegistry().Revision() <= installed.Revision() {
		return nil
	}
	return s.GetNewestRegistry()
}

// CheckRevocation fails if current revokes identity or its certificate.
func CheckRevocation(identity keys.Identity, current *registry.Registry) *ir.Error {
	if identity.Kind == keys.KindProcess {
		return identity.CheckGeneration(current.GetGeneration(identity.Name))
	}
	switch record := current.GetClient(identity.Name); {
	case record == nil:
	case record.Revoked:
		return ir.Errorf(ir.CodeUnauthorized,
			"client %q is revoked; `hopgate client rotate` gives it new keys", identity.Name)
	case identity.Generation < record.Generation:
		return ir.Errorf(ir.CodeUnauthorized,
			"the certificate of client %q was replaced; install its current bundle", identity.Name)
	}
	return nil
}

// authorize returns machine's gateway if the caller may use it. It runs on the actor, for every read and
// transaction, because a stream may outlive the checks at its admission.
func (c *caller) authorize(machine statemachine.Machine) (inspect.Gateway, *ir.Error) {
	if machine == nil {
		return nil, errRecovering
	}
	gateway := machine.(inspect.Gateway)
	// A stopped ledger still serves health and revisions. Its machine refuses the other transactions.
	if err := gateway.CheckRollback(); err != nil && c.procedure.role == registry.ClientReader {
		return nil, err
	}
	if err := CheckRevocation(c.Identity, gateway.GetRegistry()); err != nil || c.Kind == keys.KindProcess {
		return gateway, err
	}
	record := gateway.GetRegistry().GetClient(c.Name)
	if record == nil {
		return nil, ir.Errorf(ir.CodeUnauthorized,
			"client %q is not in this ledger's registry; an operator must add it", c.Name)
	}
	// A retired ledger installs a revision late, or never if its binary cannot apply it.
	if newest := c.findNewerRegistry(gateway.GetRegistry()); newest != nil && newest.GetClient(c.Name) != nil {
		if err := cmp.Or(CheckRevocation(c.Identity, newest), newest.GetClient(c.Name).CheckRole(c.procedure.role)); err != nil {
			return nil, err
		}
	}
	return gateway, record.CheckRole(c.procedure.role)
}
