package metrics

import "github.com/prometheus/client_golang/prometheus"

func (s *ledgerState) emitApplications(output emitter) {
	for _, state := range s.Applications {
		labelled := output.withLabels(prometheus.Labels{"application": state.Name})
		labelled.emitGauge("application_version", "Version whose handlers run.", float64(state.Version))
		labelled.emitFlag("application_migration_failed", "1 if the migration to the next version has stopped.",
			state.MigrationError != "")
		labelled.emitGauge("application_deferred_messages",
			"Verified messages that the application cannot execute yet.", float64(state.DeferredCount))
		labelled.emitGauge("application_deferred_bytes", "Size of those messages.", float64(state.DeferredBytes))
		labelled.emitGauge("application_deferred_limit_bytes", "Size above which their sources must resend them.",
			float64(state.DeferredLimitBytes))
		labelled.emitGauge("application_deferred_callbacks", "Outcome callbacks that the application cannot run yet.",
			float64(state.DeferredCallbackCount))
		labelled.emitGauge("application_deferred_seconds", "How long messages or callbacks have been deferred, or 0.",
			s.getAge(state.DeferredSince))
	}
}
