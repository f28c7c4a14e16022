// Package committeeagent is the off-ledger part of the committee protocol.
package committeeagent

import (
	"github.com/fallowmere/hopgate/internal/agent"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/protocol/committee"
)

// NewModule returns the protocol's evidence source and its attestor.
func NewModule() agent.Module {
	return agent.Module{
		NewSource: func(host *agent.Host) agent.Source { return source{host} },
		Roles: map[string]func(*agent.Host){
			committee.RoleAttestor: func(host *agent.Host) { agent.ServeSignatures(host, committee.RoleAttestor, agent.NewChecker(host)) },
		},
	}
}

type source struct{ host *agent.Host }

func (s source) GetEvidence(request *agent.Request) {
	s.host.GetCertificate(request.Checkpoint, func(certificate ir.Quorum, err *ir.Error) {
		if err != nil || request.Done == nil {
			request.Finish(nil, err)
			return
		}
		s.host.CollectSignatures(agent.SignatureRequest{
			Role:        committee.RoleAttestor,
			KeySet:      request.Profile.KeySets[committee.RoleAttestor],
			Checkpoint:  request.Checkpoint,
			Certificate: certificate,
		}, func(attestors ir.Quorum, err *ir.Error) {
			if err != nil {
				// The attestors may have refused the certificate.
				s.host.DiscardCertificate(request.Checkpoint)
			}
			request.Certificate = certificate.Append(nil)
			request.Finish(committee.EncodeEvidence(attestors), err)
		})
	})
}
