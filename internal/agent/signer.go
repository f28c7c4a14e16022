package agent

import (
	"slices"

	"github.com/fallowmere/hopgate/internal/wire"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

const maxRefusalSize = 256

type signRequest struct {
	id uint64
	// revision is the requester's registry revision.
	revision    uint64
	keySet      string
	checkpoint  ir.Checkpoint
	certificate ir.Quorum
}

func (r signRequest) encode() []byte {
	frame := wire.AppendBytes(wire.AppendUint(wire.AppendUint(StartFrame(FrameSignRequest), r.id), r.revision), r.keySet)
	return r.certificate.Append(r.checkpoint.Append(frame))
}

func readSignRequest(reader *wire.Reader) signRequest {
	return signRequest{
		id:          reader.Uint(),
		revision:    reader.Uint(),
		keySet:      reader.String(ir.MaxNameSize),
		checkpoint:  ir.ReadCheckpoint(reader),
		certificate: ir.ReadQuorum(reader),
	}
}

type signReply struct {
	id      uint64
	refusal string
	// signer has one signature, or none with a refusal.
	signer ir.Quorum
}

func (r signReply) encode() []byte {
	return r.signer.Append(wire.AppendBytes(wire.AppendUint(StartFrame(FrameSignReply), r.id), ir.TruncateText(r.refusal, maxRefusalSize)))
}

func readSignReply(reader *wire.Reader) signReply {
	return signReply{id: reader.Uint(), refusal: reader.String(maxRefusalSize), signer: ir.ReadQuorum(reader)}
}

// Assignment is a link on which this process is a member of a role's key set.
type Assignment struct {
	Profile     *registry.Profile
	MemberIndex int
}

// ListAssignments returns the links, except removed ones, on which this process has role.
func (h *Host) ListAssignments(role string) (assignments []Assignment) {
	for _, ledger := range h.Registry().Records().Ledgers {
		for _, profile := range h.Registry().GetOutbound(ledger.ID) {
			if keySet := profile.KeySets[role]; keySet != nil && !profile.Link.Removed {
				if index := slices.Index(keySet.Members, h.Env.Name()); index >= 0 {
					assignments = append(assignments, Assignment{Profile: profile, MemberIndex: index})
				}
			}
		}
	}
	return assignments
}

type assignmentKey struct {
	keySet string
	ledger ir.LedgerID
}

type signer struct {
	host    *Host
	role    string
	checker *Checker
	// memberIndices has an element for each ledger that each of this process's key sets serves.
	memberIndices map[assignmentKey]int
}

// ServeSignatures makes host sign, in role, the checkpoints that checker confirms, for the ledgers
// that its key sets serve.
func ServeSignatures(host *Host, role string, checker *Checker) {
	serving := &signer{host: host, role: role, checker: checker}
	host.Handle(FrameSignRequest, serving.handleRequest)
	host.WatchRegistry(func() {
		serving.memberIndices = map[assignmentKey]int{}
		for _, assignment := range host.ListAssignments(role) {
			serving.memberIndices[assignmentKey{
				keySet: assignment.Profile.KeySets[role].Name,
				ledger: assignment.Profile.From.ID,
			}] = assignment.MemberIndex
			host.Connect(assignment.Profile.From.ID)
		}
	})
}

func (s *signer) handleRequest(from string, reader *wire.Reader) {
	request, host := readSignRequest(reader), s.host
	if reader.Finish() != nil {
		return
	}
	checkpoint := request.checkpoint
	if request.revision > host.Registry().Revision() && host.Registry().GetLedger(checkpoint.Ledger) != nil {
		host.Connect(checkpoint.Ledger).FetchRevision()
	}
	assignment := assignmentKey{keySet: request.keySet, ledger: checkpoint.Ledger}
	answer := func(err *ir.Error) {
		reply := signReply{id: request.id}
		if err == nil {
			err = s.checkPermission(assignment) // A revision may have arrived during the verification.
		}
		if err == nil {
			digest := ir.HashForRole(s.role, checkpoint.Hash(host.Registry().Network()))
			keySet := host.Registry().GetKeySet(request.keySet)
			reply.signer, err = host.Sign(keySet, s.memberIndices[assignment], digest)
		}
		if err != nil {
			reply.refusal = err.Error()
		}
		host.Env.Send(from, reply.encode())
	}
	switch err := s.checkPermission(assignment); {
	case err != nil:
		answer(err)
	case request.certificate.Signers == 0:
		s.checker.Confirm(checkpoint, func(_ uint32, err *ir.Error) { answer(err) })
	default:
		s.checker.Verify(checkpoint, request.certificate, answer)
	}
}

// checkPermission fails unless the registry gives this process assignment and is known to be recent.
func (s *signer) checkPermission(assignment assignmentKey) *ir.Error {
	host := s.host
	if _, isServed := s.memberIndices[assignment]; !isServed {
		return ir.Errorf(ir.CodeUnauthorized, "%s is not a %s of ledger %d in key set %q",
			host.Env.Name(), s.role, assignment.ledger, assignment.keySet)
	}
	if !host.hasRegistryLease() {
		host.Connect(assignment.ledger).FetchRevision()
		return ir.Errorf(ir.CodeUnavailable, "no ledger has confirmed registry revision %d of %s within %s",
			host.Registry().Revision(), host.Env.Name(), registryLease)
	}
	return nil
}
