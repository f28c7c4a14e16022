// Package explorer is the read-only web explorer: a JSON API over the Go SDK, and the embedded
// front end. The front end's sources are in web/, and its build output is in assets/.
package explorer

import (
	"context"
	"encoding/json"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/internal/breakdown"
	"github.com/fallowmere/hopgate/internal/health"
	"github.com/fallowmere/hopgate/ir"
)

const contentSecurityPolicy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'"

const (
	// These bound the requests that no cache serves.
	maxConcurrentLookups       = 32
	maxConcurrentVerifications = 2
	maxConcurrentScans         = 4
	// queueTimeout is how long a request waits for one of those slots.
	queueTimeout = 5 * time.Second
)

type server struct {
	network               *client.Client
	observer              *health.Observer
	findings, allProblems cache[[]health.Finding]
	monitor               *breakdown.Monitor
	overhead              cache[overheadHistory]
	// lifetime bounds the reads that outlive the request that started them.
	lifetime context.Context
	// caches maps a ledger's name to its *ledgerCaches.
	caches sync.Map

	snapshotMutex sync.Mutex
	snapshot      *snapshot
	probedAt      time.Time
}

// NewHandler returns the explorer of observer's network. It reads from the ledgers only on demand, until
// ctx ends. It serves requests whose Host is an IP address, localhost or one of allowedHosts.
func NewHandler(ctx context.Context, observer *health.Observer, allowedHosts []string) http.Handler {
	s := &server{network: observer.Client, observer: observer, lifetime: ctx}
	s.findings.fetch = s.fetchFindings
	s.allProblems.fetch, s.allProblems.interval = s.fetchAllProblems, allChannelsInterval
	s.monitor = breakdown.NewMonitor(observer.NewTLSConfig)
	s.overhead.fetch, s.overhead.interval = s.fetchOverhead, overheadRefreshInterval
	mux := http.NewServeMux()
	addPages(mux)
	scans := make(chan struct{}, maxConcurrentScans)
	lookups := make(chan struct{}, maxConcurrentLookups)
	verifications := make(chan struct{}, maxConcurrentVerifications)
	mux.Handle("GET /api/network", endpoint(s.getNetwork))
	mux.Handle("GET /api/overhead", endpoint(s.getOverhead))
	mux.Handle("GET /api/ledger", endpoint(s.getLedger))
	mux.Handle("GET /api/refusals", endpoint(s.listRefusals))
	mux.Handle("GET /api/problems", endpoint(s.listProblems))
	mux.Handle("GET /api/messages", limitConcurrency(scans, s.listUnsettled))
	mux.Handle("GET /api/all", limitConcurrency(scans, s.listAllMessages))
	mux.Handle("GET /api/decisions", limitConcurrency(scans, s.listDecisions))
	mux.Handle("GET /api/message", limitConcurrency(lookups, s.getMessage))
	mux.Handle("GET /api/evidence", limitConcurrency(lookups, s.getEvidence))
	mux.Handle("GET /api/proof", limitConcurrency(lookups, s.getProof))
	mux.Handle("POST /api/verify", limitConcurrency(verifications, s.verifyUpload))
	return addGuards(mux, allowedHosts)
}

func containsHost(hosts []string, host string) bool {
	return slices.ContainsFunc(hosts, func(listed string) bool { return strings.EqualFold(listed, host) })
}

// addGuards sets the security headers and checks the Host header, which defeats DNS rebinding.
func addGuards(next http.Handler, allowedHosts []string) http.HandlerFunc {
	servedHosts := append([]string{"localhost"}, allowedHosts...)
	sameOriginOnly := http.NewCrossOriginProtection().Handler(next)
	return func(w http.ResponseWriter, r *http.Request) {
		header := w.Header()
		header.Set("Content-Security-Policy", contentSecurityPolicy)
		header.Set("X-Content-Type-Options", "nosniff")
		header.Set("Referrer-Policy", "no-referrer")
		header.Set("Cross-Origin-Resource-Policy", "same-origin")
		header.Set("Cache-Control", "no-store")
		host := (&url.URL{Host: r.Host}).Hostname()
		if _, err := netip.ParseAddr(host); err != nil && !containsHost(servedHosts, host) {
			writeError(w, ir.Errorf(ir.CodeUnauthorized, "the Host header %.100q is not allowed; start the explorer with --allow-host to allow it", host))
			return
		}
		// A reverse proxy may replace the Host header, which then differs from the Origin of the explorer's own pages.
		if origin, err := url.Parse(r.Header.Get("Origin")); err == nil && r.Header.Get("Sec-Fetch-Site") == "" &&
			containsHost(allowedHosts, origin.Hostname()) {
			next.ServeHTTP(w, r)
			return
		}
		sameOriginOnly.ServeHTTP(w, r)
	}
}

// endpoint returns the value of a JSON response. A json.RawMessage is written unchanged.
type endpoint func(*http.Request) (any, error)

func (e endpoint) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	value, err := e(r)
	if err != nil {
		writeError(w, ir.AsError(err, ir.CodeInternal))
		return
	}
	writeJSON(w, http.StatusOK, value)
}

func limitConcurrency(slots chan struct{}, next endpoint) endpoint {
	return func(r *http.Request) (any, error) {
		select {
		case slots <- struct{}{}:
			defer func() { <-slots }()
			return next(r)
		case <-time.After(queueTimeout):
			return nil, ir.Errorf(ir.CodeOverloaded, "the explorer is serving its limit of %d such requests; retry later", cap(slots))
		}
	}
}

var statusByCode = map[ir.Code]int{
	ir.CodeUnknownLedger: http.StatusNotFound, ir.CodeUnknownApplication: http.StatusNotFound, ir.CodeUnknownMessage: http.StatusNotFound,
	ir.CodeInvalidArgument: http.StatusBadRequest, ir.CodeMalformed: http.StatusBadRequest, ir.CodeUnauthorized: http.StatusForbidden,
	ir.CodeTooLarge: http.StatusRequestEntityTooLarge, ir.CodePruned: http.StatusGone, ir.CodeInternal: http.StatusInternalServerError,
}

func writeError(w http.ResponseWriter, failure *ir.Error) {
	status, isListed := statusByCode[failure.Code]
	if !isListed {
		status = http.StatusServiceUnavailable
	}
	writeJSON(w, status, failure)
}

// writeJSON ignores write errors, which mean that the viewer has disconnected.
func writeJSON(w http.ResponseWriter, status int, value any) {
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(status)
	if encoded, isEncoded := value.(json.RawMessage); isEncoded {
		_, _ = w.Write(encoded)
		return
	}
	_ = json.NewEncoder(w).Encode(value)
}

// Serve serves handler on listener until ctx ends.
func Serve(ctx context.Context, listener net.Listener, handler http.Handler) error {
	httpServer := &http.Server{
		Handler: handler, MaxHeaderBytes: 64 << 10,
		ReadHeaderTimeout: 10 * time.Second, ReadTimeout: time.Minute, WriteTimeout: 2 * time.Minute, IdleTimeout: 2 * time.Minute,
	}
	defer context.AfterFunc(ctx, func() { httpServer.Close() })()
	if err := httpServer.Serve(listener); ctx.Err() == nil {
		return err
	}
	return nil
}
