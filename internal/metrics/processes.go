package metrics

import (
	"io"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/common/expfmt"
)

// Process is what a process's machine knows about it without contacting it.
type Process struct {
	Name              string    `json:"name"`
	Role              string    `json:"role"`
	IsRunning         bool      `json:"running"`
	CertificateExpiry time.Time `json:"certificate_expiry"`
}

// WriteProcesses writes the metrics of processes in Prometheus's text format.
func WriteProcesses(writer io.Writer, processes []Process) error {
	gatherer := prometheus.NewRegistry()
	gatherer.MustRegister(prometheus.CollectorFunc(func(series chan<- prometheus.Metric) {
		for _, process := range processes {
			output := emitter{series: series, labels: prometheus.Labels{"process": process.Name, "role": process.Role}}
			output.emitFlag("process_running", "1 if the process is running.", process.IsRunning)
			output.emitCertificateExpiry(process.CertificateExpiry)
		}
	}))
	families, err := gatherer.Gather()
	for index := 0; index < len(families) && err == nil; index++ {
		_, err = expfmt.MetricFamilyToText(writer, families[index])
	}
	return err
}
