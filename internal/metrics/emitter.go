package metrics

import (
	"maps"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/fallowmere/hopgate/internal/stage"
)

const namePrefix = "hopgate_"

// emitter sends series that share labels.
type emitter struct {
	series chan<- prometheus.Metric
	labels prometheus.Labels
}

// withLabels returns an emitter whose series also have labels.
func (e emitter) withLabels(labels prometheus.Labels) emitter {
	maps.Copy(labels, e.labels)
	return emitter{series: e.series, labels: labels}
}

func (e emitter) emitSeries(name, help string, build func(*prometheus.Desc) (prometheus.Metric, error)) {
	description := prometheus.NewDesc(namePrefix+name, help, nil, e.labels)
	metric, err := build(description)
	if err != nil {
		metric = prometheus.NewInvalidMetric(description, err)
	}
	e.series <- metric
}

func (e emitter) emitValue(name, help string, kind prometheus.ValueType, value float64) {
	e.emitSeries(name, help, func(description *prometheus.Desc) (prometheus.Metric, error) {
		return prometheus.NewConstMetric(description, kind, value)
	})
}

func (e emitter) emitGauge(name, help string, value float64) {
	e.emitValue(name, help, prometheus.GaugeValue, value)
}

func (e emitter) emitCounter(name, help string, value uint64) {
	e.emitValue(name, help, prometheus.CounterValue, float64(value))
}

func (e emitter) emitHistogram(name, help string, histogram *stage.Histogram) {
	buckets, count := map[float64]uint64{}, uint64(0)
	for bucket, bucketCount := range histogram.BucketCounts {
		count += bucketCount
		if bucket < len(stage.Bounds) {
			buckets[stage.Bounds[bucket].Seconds()] = count
		}
	}
	e.emitSeries(name, help, func(description *prometheus.Desc) (prometheus.Metric, error) {
		return prometheus.NewConstHistogram(description, count, histogram.SumSeconds, buckets)
	})
}

func (e emitter) emitFlag(name, help string, isSet bool) {
	value := 0.0
	if isSet {
		value = 1
	}
	e.emitGauge(name, help, value)
}

func (e emitter) emitCertificateExpiry(expiry time.Time) {
	e.emitGauge("certificate_expiry_timestamp_seconds", "Unix time at which the process's TLS certificate expires.", float64(expiry.Unix()))
}
