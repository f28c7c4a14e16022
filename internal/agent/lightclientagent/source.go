// Package lightclientagent is the off-ledger part of the light client protocol.
package lightclientagent

import (
	"github.com/fallowmere/hopgate/internal/agent"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/protocol/lightclient"
)

// NewModule returns the protocol's evidence source. The protocol has no roles.
func NewModule() agent.Module {
	return agent.Module{NewSource: func(host *agent.Host) agent.Source { return source{host} }}
}

type source struct{ host *agent.Host }

func (s source) GetEvidence(request *agent.Request) {
	s.host.GetCertificate(request.Checkpoint, func(certificate ir.Quorum, err *ir.Error) {
		request.Certificate = []byte(ir.CertificateInEvidence)
		request.Finish(lightclient.EncodeEvidence(certificate), err)
	})
}
