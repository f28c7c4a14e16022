package explorer

import (
	"context"
	"encoding/json"
	"math"
	"slices"
	"time"

	"github.com/fallowmere/hopgate/internal/health"
)

const (
	// snapshotLifetime is how long all viewers get the same snapshot.
	snapshotLifetime = 500 * time.Millisecond
	// probeInterval is how often snapshots cause a request to every process.
	probeInterval = 4 * time.Second
	// allChannelsInterval is how often a viewer of the channels causes a read of all closed ones, if there are very many.
	allChannelsInterval = time.Minute
)

// snapshot is the state of the whole network. It is never modified.
type snapshot struct {
	view    networkView
	encoded json.RawMessage
	// problems has the findings with a Cause, root causes first.
	problems  []health.Finding
	createdAt time.Time
}

func (s *server) loadOverviews() overviews {
	return loadAll(s, func(caches *ledgerCaches) *cache[samples] { return &caches.overview })
}

func (s *server) loadSnapshot() (*snapshot, error) {
	s.snapshotMutex.Lock()
	defer s.snapshotMutex.Unlock()
	if s.snapshot != nil && time.Since(s.snapshot.createdAt) <= snapshotLifetime {
		return s.snapshot, nil
	}
	if time.Since(s.probedAt) >= probeInterval {
		s.probedAt = time.Now()
		refreshAll(s.lifetime, &s.findings)
	}
	all := s.loadOverviews()
	findings := s.findings.getResult()
	created := &snapshot{view: s.describeNetwork(all, findings), problems: selectProblems(findings.Value)}
	created.view.setProblems(created.problems)
	var err error
	if created.encoded, err = json.Marshal(created.view); err != nil {
		return nil, err
	}
	s.snapshot, created.createdAt = created, time.Now()
	return created, nil
}

// fetchFindings makes the same observation as the health command.
func (s *server) fetchFindings(context.Context, []health.Finding) ([]health.Finding, error) {
	// The observer has its own timeouts, which tell a paused process from a slow one.
	return health.Diagnose(s.observer.ObserveNetwork(s.lifetime, health.DefaultWindow, health.RoutineClosedChannels)), nil
}

// fetchAllProblems includes every closed channel, which can take half a minute.
func (s *server) fetchAllProblems(context.Context, []health.Finding) ([]health.Finding, error) {
	return selectProblems(health.Diagnose(s.observer.ObserveNetwork(s.lifetime, health.DefaultWindow, math.MaxInt))), nil
}

// completeChannels returns problems, or a result of fetchAllProblems if they omit closed channels and there is one.
func (s *server) completeChannels(problems []health.Finding) (_ []health.Finding, isLoading bool) {
	if !slices.ContainsFunc(problems, health.Finding.OmitsClosedChannels) {
		return problems, false
	}
	refreshAll(s.lifetime, &s.allProblems)
	if all := s.allProblems.getResult(); !all.IsLoading {
		return all.Value, false
	}
	return problems, true
}

// selectProblems leaves out the healthy subjects, and the ledgers whose finding only repeats that of a replica.
func selectProblems(findings []health.Finding) (problems []health.Finding) {
	for _, finding := range findings {
		isRepeat := finding.Kind == health.KindLedger && finding.Condition == health.Degraded &&
			slices.ContainsFunc(problems, func(earlier health.Finding) bool {
				return earlier.Remedy == finding.Remedy && slices.Equal(earlier.Ledgers, finding.Ledgers)
			})
		if finding.Cause != "" && !isRepeat {
			problems = append(problems, finding)
		}
	}
	return problems
}
