package optimisticagent

import (
	"slices"
	"time"

	"github.com/fallowmere/hopgate/internal/actor"
	"github.com/fallowmere/hopgate/internal/agent"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/protocol/optimistic"
)

const (
	// A claim's signatures are collected at the last multiple of collectionInterval that is signatureLead before
	// it matures, so that a signer gets the requests of all links in one socket write.
	signatureLead      = 300 * time.Millisecond
	collectionInterval = 500 * time.Millisecond
	// maturityMargin covers the error of the relayer's estimate of the receiver's time.
	maturityMargin = 3 * time.Millisecond
	// A claim that is missing or challenged is polled four times per window, within these limits.
	minClaimPollInterval = 50 * time.Millisecond
	maxClaimPollInterval = time.Second
	// estimatePeriod is how long after a claim is final a leader below rules version 4 may still report the maturity
	// that it estimated at admission, which is later than the real one.
	estimatePeriod = ir.Second
)

type source struct {
	host  *agent.Host
	links map[ir.LinkID]*sourceLink
}

// sourceLink finds out when the claims of a link's requests mature.
type sourceLink struct {
	endpoint
	// unclaimed are the requests whose claim's maturity is not known.
	unclaimed []*agent.Request
	// timer is set while a query is scheduled or in flight.
	timer actor.Timer
}

func newSource(host *agent.Host) agent.Source {
	return &source{host: host, links: map[ir.LinkID]*sourceLink{}}
}

func (s *source) GetEvidence(request *agent.Request) {
	link := s.links[request.Profile.ID]
	if link == nil {
		link = &sourceLink{endpoint: newEndpoint(s.host, request.Profile)}
		s.links[link.id] = link
	}
	// The certificate is no part of the evidence, so the batch does not wait for it.
	s.host.GetCertificate(request.Checkpoint, func(certificate ir.Quorum, err *ir.Error) {
		if err == nil {
			request.Certificate = certificate.Append(nil)
		}
	})
	link.unclaimed = append(link.unclaimed, request)
	link.scheduleQuery(0)
}

func (l *sourceLink) getPollInterval() time.Duration {
	return min(max(l.getProfile().Link.ChallengeWindow.Std()/4, minClaimPollInterval), maxClaimPollInterval)
}

func (l *sourceLink) scheduleQuery(delay time.Duration) {
	if l.timer == nil && len(l.unclaimed) > 0 {
		l.timer = l.host.Env.After(delay, l.queryClaims)
	}
}

func (l *sourceLink) queryClaims() {
	l.unclaimed = slices.DeleteFunc(l.unclaimed, func(request *agent.Request) bool { return request.Done == nil })
	checkpoints := make([]ir.Checkpoint, min(len(l.unclaimed), optimistic.MaxCheckpoints))
	for index := range checkpoints {
		checkpoints[index] = l.unclaimed[index].Checkpoint
	}
	l.queryStatuses(checkpoints, func(response optimistic.StatusResponse, err *ir.Error) {
		if err == nil {
			requests := l.unclaimed[:len(checkpoints)]
			l.unclaimed = slices.Clone(l.unclaimed[len(checkpoints):])
			for index, request := range requests {
				if !l.handleStatus(request, response.Claims[index]) {
					l.unclaimed = append(l.unclaimed, request)
				}
			}
		}
		l.timer = nil
		l.scheduleQuery(l.getPollInterval())
	})
}

// isEstimate reports whether status may have an estimated maturity, and there is time to ask again.
func (l *sourceLink) isEstimate(status optimistic.Status) bool {
	profile, now := l.getProfile(), l.receiver.GetBlockTime()
	postedAt := status.MaturesAt.Add(-profile.Link.ChallengeWindow)
	return !profile.To.HasRulesV4() &&
		now >= postedAt.Add(-estimatePeriod) && now < postedAt.Add(profile.To.FinalityDelay+estimatePeriod) &&
		status.MaturesAt.Sub(now).Std() > l.getPollInterval()+2*signatureLead
}

// handleStatus schedules the end of request and returns true, or returns false to ask again.
func (l *sourceLink) handleStatus(request *agent.Request, status optimistic.Status) bool {
	switch status.State {
	case optimistic.StateMissing:
		return false
	case optimistic.StateChallenged:
		l.submitCertificate(request.Checkpoint, l.logSubmissionError)
		return false
	}
	if l.isEstimate(status) {
		return false
	}
	// A passed claim has no maturity: a further batch of its checkpoint is deliverable now.
	env := l.host.Env
	remaining := status.MaturesAt.Std().Sub(l.receiver.GetTime())
	remaining = min(remaining, request.Profile.Link.ChallengeWindow.Std()+maxClaimPollInterval)
	maturesAt := env.Elapsed() + max(remaining+maturityMargin, 0)
	finish := func(evidence []byte) {
		env.After(max(maturesAt-env.Elapsed(), 0), func() { request.Finish(evidence, nil) })
	}
	collectAt := (maturesAt - signatureLead).Truncate(collectionInterval)
	env.After(max(collectAt-env.Elapsed(), 0), func() { l.collectEvidence(request, finish) })
	return true
}

func (l *sourceLink) collectEvidence(request *agent.Request, done func(evidence []byte)) {
	if request.Done == nil {
		return
	}
	var quorums [2]ir.Quorum
	missingCount, profile := len(quorums), l.getProfile()
	for index, role := range [...]string{optimistic.RoleProposer, optimistic.RoleWatcher} {
		l.host.CollectSignatures(agent.SignatureRequest{
			Role:       role,
			KeySet:     profile.KeySets[role],
			Checkpoint: request.Checkpoint,
		}, func(quorum ir.Quorum, err *ir.Error) {
			if err != nil {
				request.Finish(nil, err)
				return
			}
			quorums[index] = quorum
			missingCount--
			if missingCount == 0 {
				done(optimistic.EncodeEvidence(quorums[0], quorums[1]))
			}
		})
	}
}
