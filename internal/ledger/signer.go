package ledger

import (
	"bytes"
	"slices"
	"time"

	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/internal/wire"
	"github.com/fallowmere/hopgate/ir"
)

// maxWaitingRequestCount bounds the sign requests that wait for this replica to apply more blocks.
const maxWaitingRequestCount = 1024

// signRequest asks for a signature under the keys of epoch or of a later one.
type signRequest struct {
	requester *member
	epoch     uint32
	statement []byte
	expiresAt time.Duration
}

// signDigest fails if this replica has no validator key. The other members may still reach the
// threshold, so the replica continues.
func (r *Replica) signDigest(validators statemachine.Validators, digest ir.Hash) (ir.Signature, bool) {
	if r.self.index >= len(validators.Keys) {
		return ir.Signature{}, false
	}
	key := validators.Keys[r.self.index]
	signed, err := r.config.Keyring.Sign(key, digest)
	if err != nil {
		if r.self.verifiedKey != key {
			r.env.Logger().Error("cannot sign", "ledger", r.config.Ledger, "epoch", validators.Epoch, "error", err)
		}
		r.self.verifiedKey = key // Logs once per key.
		return ir.Signature{}, false
	}
	r.counters.Signatures++
	return signed, true
}

// sendSignature returns false if the state does not prove the request's statement yet.
func (r *Replica) sendSignature(request signRequest, isPushed bool) bool {
	validators := r.machine.GetValidators()
	if validators.Epoch < request.epoch {
		return false
	}
	digest, ok := r.machine.Endorse(request.statement)
	if !ok {
		return false
	}
	if signed, ok := r.signDigest(validators, digest); ok {
		frame := wire.AppendUint(r.startPeerFrame(request.requester, frameSignature, len(digest)+len(signed)), validators.Epoch)
		r.env.Send(request.requester.name, wire.AppendBool(append(append(frame, digest[:]...), signed[:]...), isPushed))
	}
	return true
}

func (r *Replica) receiveSignRequest(peer *member, reader *wire.Reader) error {
	request := signRequest{requester: peer, epoch: reader.Uint32(), statement: reader.Rest(), expiresAt: r.env.Elapsed() + certifyTimeout}
	if len(request.statement) > maxStatementSize {
		reader.Fail("statement of %d bytes", len(request.statement))
	}
	if err := reader.Finish(); err != nil || !r.recovery.isCurrent || r.sendSignature(request, false) {
		return err
	}
	waiting := slices.DeleteFunc(r.certifier.waitingRequests, func(other signRequest) bool {
		return other.requester == peer && bytes.Equal(other.statement, request.statement)
	})
	r.certifier.waitingRequests = append(waiting[max(len(waiting)+1-maxWaitingRequestCount, 0):], request)
	return nil
}

func (r *Replica) answerWaitingSignRequests() {
	r.certifier.waitingRequests = slices.DeleteFunc(r.certifier.waitingRequests, func(request signRequest) bool {
		return r.env.Elapsed() >= request.expiresAt || r.sendSignature(request, false)
	})
}
