package agent

import (
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// Source is a protocol's part of the relayer.
type Source interface {
	// GetEvidence calls request.Finish once the receiver would accept the checkpoint, which may be
	// before it returns or a challenge window later. After an error the relayer asks again.
	GetEvidence(request *Request)
}

// Request asks a Source for the evidence of one checkpoint on one link.
type Request struct {
	Profile    *registry.Profile
	Checkpoint ir.Checkpoint
	// Certificate is set before Finish by a Source that has the validators' certificate. It becomes ir.Delivery.Certificate.
	Certificate []byte
	// Done is nil once the request has ended. The relayer sets it to nil to cancel the request.
	Done func(evidence []byte, err *ir.Error)
}

// Finish ends the request unless it has ended already. evidence is ignored if err is set.
func (r *Request) Finish(evidence []byte, err *ir.Error) {
	if done := r.Done; done != nil {
		r.Done = nil
		done(evidence, err)
	}
}

// Module is the off-ledger part of one protocol.
type Module struct {
	// NewSource returns the relayer's source of evidence.
	NewSource func(*Host) Source
	// Roles maps each of the protocol's roles to the function that installs it on a Host.
	Roles map[string]func(*Host)
}
