package node

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/fallowmere/hopgate/internal/ledger"
	"github.com/fallowmere/hopgate/internal/timeutil"
)

const (
	probeSampleInterval = 250 * time.Millisecond
	// A process whose event loop has not run for readinessTimeout is not ready, and after livenessTimeout not live.
	readinessTimeout, livenessTimeout = 5 * time.Second, 30 * time.Second
	probeRequestTimeout               = 5 * time.Second
)

// probeSample is what an event of the actor has found.
type probeSample struct {
	takenAt time.Time
	// obstacle says why the process is not ready, or is empty.
	obstacle string
}

// probes answers a container platform's probes. Its callers have no certificate, so a request only reads the last
// sample, and costs the actor nothing.
type probes struct {
	// sample is nil while the process opens or closes its disk, which may take long and is no reason to restart it.
	sample atomic.Pointer[probeSample]
}

// listen serves /livez and /readyz at address until the result is closed.
func (p *probes) listen(address string) (*http.Server, error) {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, fmt.Errorf("open the probe address: %w", err)
	}
	routes := http.NewServeMux()
	routes.HandleFunc("GET /livez", func(response http.ResponseWriter, _ *http.Request) {
		writeProbeResult(response, p.sample.Load().findStall(livenessTimeout))
	})
	routes.HandleFunc("GET /readyz", func(response http.ResponseWriter, _ *http.Request) {
		writeProbeResult(response, p.sample.Load().findObstacle())
	})
	server := &http.Server{Handler: routes, ReadTimeout: probeRequestTimeout, WriteTimeout: probeRequestTimeout}
	go func() { _ = server.Serve(listener) }() // After an error the probes fail, and the platform restarts the process.
	return server, nil
}

func writeProbeResult(response http.ResponseWriter, failure string) {
	if failure != "" {
		http.Error(response, failure, http.StatusServiceUnavailable)
		return
	}
	_, _ = fmt.Fprintln(response, "ok") // It fails only if the caller has left.
}

func (s *probeSample) findStall(timeout time.Duration) string {
	if s == nil || time.Since(s.takenAt) < timeout {
		return ""
	}
	return fmt.Sprintf("the event loop has not run for %v", time.Since(s.takenAt).Round(time.Second))
}

func (s *probeSample) findObstacle() string {
	switch {
	case s == nil:
		return "the process is starting or stopping"
	case s.obstacle != "":
		return s.obstacle
	}
	return s.findStall(readinessTimeout)
}

// findReplicaObstacle returns "" for a replica that counts for its ledger's majority, so that another may restart.
func findReplicaObstacle(status ledger.Status) string {
	switch {
	case status.FirstStartToken != 0:
		return "the replica has an empty disk, and waits for its peers or for `hopgate ledger first-start`"
	case status.Recovering:
		return "the replica is recovering"
	case status.LeaderName == "":
		return "the replica knows no leader"
	case status.ApplyLag.Std() >= readinessTimeout:
		return fmt.Sprintf("the replica's disk or state is %v behind", status.ApplyLag.Std().Round(time.Second))
	}
	return ""
}

// keepSampled calls findObstacle through runEvent until ctx or the runtime ends.
func (p *probes) keepSampled(ctx context.Context, runEvent func(context.Context, func()) error, findObstacle func() string) {
	defer p.sample.Store(nil)
	for {
		var obstacle string
		if runEvent(ctx, func() { obstacle = findObstacle() }) != nil {
			return
		}
		p.sample.Store(&probeSample{takenAt: time.Now(), obstacle: obstacle})
		if !timeutil.Sleep(ctx, probeSampleInterval) {
			return
		}
	}
}
