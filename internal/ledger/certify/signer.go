package certify

import (
	"bytes"
	"slices"
	"time"

	"github.com/fallowmere/hopgate/internal/ledger/group"
	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/internal/wire"
	"github.com/fallowmere/hopgate/ir"
)

// maxWaitingRequestCount bounds the sign requests that wait for this replica to apply more blocks.
const maxWaitingRequestCount = 1024

// signRequest asks for a signature under the keys of epoch or of a later one.
type signRequest struct {
	requester *group.Member
	epoch     uint32
	statement []byte
	expiresAt time.Duration
}

// signDigest fails if this replica has no validator key. The other members may still reach the
// threshold, so the replica continues.
func (c *Certifier) signDigest(validators statemachine.Validators, digest ir.Hash) (ir.Signature, bool) {
	if c.group.Self.Index >= len(validators.Keys) {
		return ir.Signature{}, false
	}
	key := validators.Keys[c.group.Self.Index]
	signed, err := c.keyring.Sign(key, digest)
	if err != nil {
		if c.verifiedKeys[c.group.Self.Index] != key {
			c.env.Logger().Error("cannot sign", "ledger", c.group.Ledger, "epoch", validators.Epoch, "error", err)
		}
		c.verifiedKeys[c.group.Self.Index] = key // Logs once per key.
		return ir.Signature{}, false
	}
	c.counters.Signatures++
	return signed, true
}

// sendSignature returns false if the state does not prove the request's statement yet.
func (c *Certifier) sendSignature(request signRequest, isPushed bool) bool {
	validators := c.machine.GetValidators()
	if validators.Epoch < request.epoch {
		return false
	}
	digest, ok := c.machine.Endorse(request.statement)
	if !ok {
		return false
	}
	if signed, ok := c.signDigest(validators, digest); ok {
		frame := wire.AppendUint(c.group.StartFrame(request.requester, group.FrameSignature, len(digest)+len(signed)), validators.Epoch)
		c.env.Send(request.requester.Name, wire.AppendBool(append(append(frame, digest[:]...), signed[:]...), isPushed))
	}
	return true
}

// ReceiveSignRequest handles a group.FrameSignRequest. A replica that is not current signs nothing.
func (c *Certifier) ReceiveSignRequest(peer *group.Member, reader *wire.Reader, isCurrent bool) error {
	request := signRequest{requester: peer, epoch: reader.Uint32(), statement: reader.Rest(), expiresAt: c.env.Elapsed() + certifyTimeout}
	if len(request.statement) > maxStatementSize {
		reader.Fail("statement of %d bytes", len(request.statement))
	}
	if err := reader.Finish(); err != nil || !isCurrent || c.sendSignature(request, false) {
		return err
	}
	waiting := slices.DeleteFunc(c.waitingRequests, func(other signRequest) bool {
		return other.requester == peer && bytes.Equal(other.statement, request.statement)
	})
	c.waitingRequests = append(waiting[max(len(waiting)+1-maxWaitingRequestCount, 0):], request)
	return nil
}

// AnswerWaitingSignRequests follows each applied block.
func (c *Certifier) AnswerWaitingSignRequests() {
	c.waitingRequests = slices.DeleteFunc(c.waitingRequests, func(request signRequest) bool {
		return c.env.Elapsed() >= request.expiresAt || c.sendSignature(request, false)
	})
}

// SetSignerRequested records whether the leader prefers this replica as a signer.
func (c *Certifier) SetSignerRequested(isRequested bool) { c.isSignerRequested = isRequested }

// IsSignerRequested reports whether the leader expects this replica's signature of each regular block unasked.
func (c *Certifier) IsSignerRequested() bool { return c.isSignerRequested }

// PushSignature sends that signature to leader, unless the block has been final for so long that nobody collects it.
func (c *Certifier) PushSignature(leader *group.Member, statement []byte, applyLag time.Duration) {
	if c.isSignerRequested && applyLag < certifyTimeout {
		c.sendSignature(signRequest{requester: leader, statement: statement}, true)
	}
}

// HasWaitingRequests reports whether a peer waits for this replica to apply more blocks.
func (c *Certifier) HasWaitingRequests() bool { return len(c.waitingRequests) > 0 }

// DropWaitingRequests leaves those requests unanswered.
func (c *Certifier) DropWaitingRequests() { c.waitingRequests = nil }
