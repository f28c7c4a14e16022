// Package optimisticagent is the off-ledger part of the optimistic protocol: the proposer, the
// watcher and the relayer's source of evidence.
package optimisticagent

import (
	"github.com/fallowmere/hopgate/internal/agent"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/protocol/optimistic"
	"github.com/fallowmere/hopgate/registry"
)

// retentionMargin is how long after its window a checked checkpoint is remembered.
const retentionMargin = ir.Minute

// NewModule returns the protocol's evidence source and its roles.
func NewModule() agent.Module {
	return agent.Module{
		NewSource: newSource,
		Roles:     map[string]func(*agent.Host){optimistic.RoleProposer: installProposer, optimistic.RoleWatcher: installWatcher},
	}
}

// endpoint is one optimistic link with the connections to its ledgers.
type endpoint struct {
	host              *agent.Host
	id                ir.LinkID
	sender, receiver  *agent.Ledger
	submissionFailure agent.Failure
}

func newEndpoint(host *agent.Host, profile *registry.Profile) endpoint {
	return endpoint{host: host, id: profile.ID, sender: host.Connect(profile.From.ID), receiver: host.Connect(profile.To.ID)}
}

func (e *endpoint) getProfile() *registry.Profile { return e.host.Registry().GetProfile(e.id) }

// queryStatuses asks the receiver about the claims of checkpoints.
func (e *endpoint) queryStatuses(checkpoints []ir.Checkpoint, done func(optimistic.StatusResponse, *ir.Error)) {
	e.receiver.QueryProtocol(e.id, optimistic.EncodeStatusQuery(checkpoints), func(encoded []byte, refusal *ir.Error) {
		if refusal != nil {
			done(optimistic.StatusResponse{}, refusal)
			return
		}
		response, err := optimistic.DecodeStatusResponse(encoded, len(e.getProfile().KeySets[optimistic.RoleProposer].Members), len(checkpoints))
		done(response, ir.AsError(err, ir.CodeMalformed))
	})
}

// submitSigned signs unsigned as a member of role and submits it to the receiver. failed gets any error.
func (e *endpoint) submitSigned(role string, memberIndex int, unsigned optimistic.Unsigned, failed func(*ir.Error)) {
	signer, err := e.host.Sign(e.getProfile().KeySets[role], memberIndex, unsigned.Hash(e.host.Registry().Network(), e.id))
	if err != nil {
		failed(err)
		return
	}
	e.receiver.Submit(&ir.ProtocolTransaction{Link: e.id, Body: unsigned.Encode(signer)}, failed)
}

// submitCertificate shows the receiver the sender's certificate of checkpoint, which answers a
// challenge or proves a lie. Callers repeat it until the claim's state changes. failed gets any error.
func (e *endpoint) submitCertificate(checkpoint ir.Checkpoint, failed func(*ir.Error)) {
	e.host.GetCertificate(checkpoint, func(certificate ir.Quorum, err *ir.Error) {
		if err != nil {
			failed(err)
			return
		}
		body := optimistic.EncodeCertificate(checkpoint, certificate)
		e.receiver.Submit(&ir.ProtocolTransaction{Link: e.id, Body: body}, func(refusal *ir.Error) {
			e.host.DiscardCertificate(checkpoint)
			failed(refusal)
		})
	})
}

// logSubmissionError logs err unless it repeats the last one, or the transaction was a repeat.
func (e *endpoint) logSubmissionError(err *ir.Error) {
	if err.Code != ir.CodeDuplicateBatch && e.submissionFailure.RecordError(err, true, e.host.Env.Elapsed()) {
		e.host.Env.Logger().Warn("cannot submit an optimistic transaction",
			"link", e.host.Registry().FormatLink(e.id), "error", err)
	}
}

// serveAssignments signs in role, and calls add once for each link on which the process has that role,
// now or after a revision.
func serveAssignments(host *agent.Host, role string, checker *agent.Checker, add func(agent.Assignment)) {
	agent.ServeSignatures(host, role, checker)
	isAdded := map[ir.LinkID]bool{}
	host.WatchRegistry(func() {
		for _, assignment := range host.ListAssignments(role) {
			if !isAdded[assignment.Profile.ID] {
				isAdded[assignment.Profile.ID] = true
				checker.Retention = max(checker.Retention, assignment.Profile.Link.ChallengeWindow+retentionMargin)
				add(assignment)
			}
		}
	})
}
