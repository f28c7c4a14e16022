// Package metrics exports a replica's Prometheus metrics. All but the histograms are
// computed during a scrape. docs/operate/monitoring.md lists them.
package metrics

import (
	"context"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/fallowmere/hopgate/internal/actor"
	"github.com/fallowmere/hopgate/internal/ledger"
	"github.com/fallowmere/hopgate/internal/stage"
	"github.com/fallowmere/hopgate/internal/transport"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

const (
	snapshotTimeout      = 5 * time.Second
	maxConcurrentScrapes = 4
)

// Config names the sources of a replica's metrics.
type Config struct {
	Ledger   ir.LedgerID
	Replica  *ledger.Replica
	Overhead *Overhead
	// RunEvent runs callback on the replica's actor and waits for it. After an error it may still run.
	RunEvent             func(ctx context.Context, callback func()) error
	GetStatistics        func() transport.Statistics
	GetLoad              func() actor.Load
	GetCertificateExpiry func() time.Time
	// GetBackupTime returns the time of the ledger's last backup, or the zero value.
	GetBackupTime func() time.Time
}

// NewHandler returns the handler of scrapes. It does not authorize them.
func NewHandler(config Config) http.Handler {
	gatherer := prometheus.NewRegistry()
	gatherer.MustRegister(collector{config}, collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	// A gzip compressor allocates more memory than the response has bytes.
	return promhttp.HandlerFor(gatherer, promhttp.HandlerOpts{MaxRequestsInFlight: maxConcurrentScrapes, DisableCompression: true})
}

// NewRecoveryHandler returns a handler of scrapes that shows only the role of a replica that does not serve.
func NewRecoveryHandler(config Config) http.Handler {
	gatherer := prometheus.NewRegistry()
	gatherer.MustRegister(prometheus.CollectorFunc(func(series chan<- prometheus.Metric) {
		if taken, ok := (collector{config}).fetchSnapshot(series); ok {
			emitter{series: series}.emitRole(taken.status)
		}
	}))
	return promhttp.HandlerFor(gatherer, promhttp.HandlerOpts{DisableCompression: true})
}

// snapshot is what one scrape copies from the actor.
type snapshot struct {
	status ledger.Status
	stages [stage.Count]stage.Histogram
	// registry is nil while the replica recovers.
	registry *registry.Registry
	// state is nil unless the replica leads.
	state *ledgerState
}

// collector is an unchecked prometheus.Collector: the set of its series changes with the role.
type collector struct{ Config }

func (collector) Describe(chan<- *prometheus.Desc) {}

// fetchSnapshot takes a snapshot on the actor. If that fails, it sends the error to series and returns false.
func (c collector) fetchSnapshot(series chan<- prometheus.Metric) (snapshot, bool) {
	ctx, cancel := context.WithTimeout(context.Background(), snapshotTimeout)
	defer cancel()
	var taken snapshot
	err := c.RunEvent(ctx, func() { taken = c.takeSnapshot() })
	if err == nil && taken.state != nil {
		err = c.readStalledChannels(ctx, taken.state)
	}
	if err != nil {
		series <- prometheus.NewInvalidMetric(prometheus.NewInvalidDesc(err), err)
		return snapshot{}, false
	}
	return taken, true
}

func (c collector) Collect(series chan<- prometheus.Metric) {
	taken, ok := c.fetchSnapshot(series)
	if !ok {
		return
	}
	output := emitter{series: series}
	output.emitReplica(taken.status)
	output.emitStages(&taken.stages, taken.status.Leader)
	output.emitTransport(c.GetStatistics())
	output.emitLoad(c.GetLoad())
	output.emitCertificateExpiry(c.GetCertificateExpiry())
	if takenAt := c.GetBackupTime(); !takenAt.IsZero() {
		output.emitGauge("backup_age_seconds", "Time since the ledger's last backup that this replica knows of.", time.Since(takenAt).Seconds())
	}
	if taken.registry != nil {
		output.emitGauge("registry_revision", "Registry revision in force.", float64(taken.registry.Revision()))
	}
	if taken.state != nil {
		taken.state.emit(output)
	}
}
