// Package certify collects a majority of the members' signatures of a statement.
package certify

import (
	"math/bits"
	"slices"
	"time"

	"github.com/fallowmere/hopgate/internal/ledger/counters"
	"github.com/fallowmere/hopgate/internal/ledger/eventloop"
	"github.com/fallowmere/hopgate/internal/ledger/group"
	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/internal/wire"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/signature"
)

const (
	signRetryInterval  = 250 * time.Millisecond
	certifyTimeout     = 2 * time.Second
	maxCollectionCount = 4096
	maxStatementSize   = 64 << 10
	// maxEarlyShareCount bounds the signatures that arrived before this replica applied their block.
	maxEarlyShareCount = 256
)

// signatureShare is one member's signature.
type signatureShare struct {
	signer    *group.Member
	epoch     uint32
	digest    ir.Hash
	signature ir.Signature
}

// Collection gathers the signatures of one statement.
type Collection struct {
	statement          []byte
	digest             ir.Hash
	validators         statemachine.Validators
	certificate        ir.Quorum
	retryAt, expiresAt time.Duration
	hasAskedAll        bool
	done               func(ir.Quorum, *ir.Error)
}

// Endorser is the part of a statemachine.Machine that decides what may be signed.
type Endorser interface {
	Endorse(statement []byte) (digest ir.Hash, isProven bool)
	GetValidators() statemachine.Validators
}

// Certifier collects the members' signatures of statements, and answers their requests for its own.
type Certifier struct {
	env      *eventloop.Loop
	group    *group.Group
	counters *counters.Counters
	keyring  ir.Keyring
	verifier *signature.Verifier
	machine  Endorser
	// verifiedKeys has, by member index, the validator key under which a signature was last verified.
	verifiedKeys []ir.PublicKey
	// handleTimer is retryCollections. The method value would be allocated for each signature.
	handleTimer func()
	requests
}

// New returns a certifier that needs SetMachine before its first use.
func New(
	env *eventloop.Loop, members *group.Group, counts *counters.Counters, keyring ir.Keyring, verifier *signature.Verifier,
) *Certifier {
	c := &Certifier{
		env: env, group: members, counters: counts, keyring: keyring, verifier: verifier,
		verifiedKeys: make([]ir.PublicKey, len(members.Members)),
	}
	c.handleTimer = c.retryCollections
	return c
}

// SetMachine replaces the machine whose state proves the statements.
func (c *Certifier) SetMachine(machine Endorser) { c.machine = machine }

// requests is the state that ends with a machine.
type requests struct {
	collections []*Collection
	earlyShares []signatureShare
	selection
	// isSignerRequested is set on a follower that is one of its leader's preferred signers.
	isSignerRequested bool
	waitingRequests   []signRequest
	timer             eventloop.Deadline
}

// NewCollection signs statement for the state at height. done is not called before StartCollection.
func (c *Certifier) NewCollection(statement []byte, height uint64, done func(ir.Quorum, *ir.Error)) (*Collection, *ir.Error) {
	if len(statement) > maxStatementSize {
		return nil, ir.Errorf(ir.CodeTooLarge, "statement of %d bytes exceeds the limit of %d", len(statement), maxStatementSize)
	}
	if len(c.collections) >= maxCollectionCount {
		return nil, ir.Errorf(ir.CodeOverloaded, "replica %s is certifying %d statements; retry later", c.group.Self.Name, maxCollectionCount)
	}
	digest, ok := c.machine.Endorse(statement)
	if !ok {
		return nil, ir.Errorf(ir.CodeInvalidArgument, "the state of ledger %d at height %d does not prove the statement",
			c.group.Ledger, height)
	}
	now := c.env.Elapsed()
	created := &Collection{
		statement: statement,
		digest:    digest,
		done:      done,
		retryAt:   now + c.getSignerTimeout(),
		expiresAt: now + certifyTimeout,
	}
	c.resetCertificate(created)
	return created, nil
}

// resetCertificate starts the certificate of pending under the current keys with this replica's signature.
func (c *Certifier) resetCertificate(pending *Collection) {
	pending.validators = c.machine.GetValidators()
	pending.certificate = ir.Quorum{Epoch: pending.validators.Epoch}
	if own, ok := c.signDigest(pending.validators, pending.digest); ok {
		pending.certificate.Add(c.group.Self.Index, own)
	}
}

// StartCollection asks for signatures. With isPushed, the preferred signers send theirs unasked.
func (c *Certifier) StartCollection(pending *Collection, isPushed bool) {
	c.collections = append(c.collections, pending)
	c.earlyShares = slices.DeleteFunc(c.earlyShares, func(early signatureShare) bool {
		return c.addShare(pending, early)
	})
	switch {
	case pending.isComplete():
	case bits.OnesCount32(c.preferredSigners|pending.certificate.Signers) < pending.validators.Threshold:
		c.askAllSigners(pending)
	case !isPushed:
		c.askSigners(pending, c.preferredSigners)
	}
	c.finishCollections()
}

func (c *Collection) isComplete() bool {
	return len(c.certificate.Signatures) >= c.validators.Threshold
}

func (c *Certifier) askAllSigners(pending *Collection) {
	pending.hasAskedAll, pending.retryAt = true, c.env.Elapsed()+signRetryInterval
	c.askSigners(pending, ^uint32(0))
}

func (c *Certifier) askSigners(pending *Collection, signers uint32) {
	for _, peer := range c.group.Peers {
		if signers&(1<<peer.Index) != 0 && !pending.certificate.Has(peer.Index) {
			frame := wire.AppendUint(c.group.StartFrame(peer, group.FrameSignRequest, len(pending.statement)), pending.certificate.Epoch)
			c.env.Send(peer.Name, append(frame, pending.statement...))
		}
	}
}

// addShare reports whether received belongs to pending. Members are authenticated and trusted to run
// this code, so only a member's first signature under a key is verified, to catch a wrong key.
func (c *Certifier) addShare(pending *Collection, received signatureShare) bool {
	signer := received.signer
	if received.digest != pending.digest || received.epoch != pending.certificate.Epoch || signer.Index >= len(pending.validators.Keys) {
		return false
	}
	if key := pending.validators.Keys[signer.Index]; c.verifiedKeys[signer.Index] != key {
		if !c.verifier.Verify(signature.Check{Key: key, Digest: pending.digest, Signature: received.signature}) {
			c.counters.MalformedFrames++
			return true
		}
		c.verifiedKeys[signer.Index] = key
	}
	if !pending.isComplete() {
		pending.certificate.Add(signer.Index, received.signature)
	}
	return true
}

// ReceiveSignature handles a group.FrameSignature.
func (c *Certifier) ReceiveSignature(peer *group.Member, reader *wire.Reader) error {
	received := signatureShare{signer: peer, epoch: reader.Uint32(), digest: reader.Hash()}
	copy(received.signature[:], reader.Fixed(len(received.signature)))
	isPushed := reader.Bool()
	if err := reader.Finish(); err != nil {
		return err
	}
	isUsed := false
	for _, pending := range c.collections {
		isUsed = c.addShare(pending, received) || isUsed
	}
	if isUsed {
		c.finishCollections()
		return nil
	}
	if c.recordLateSignature(peer.Index); isPushed {
		c.earlyShares = append(c.earlyShares[max(len(c.earlyShares)+1-maxEarlyShareCount, 0):], received)
	}
	return nil
}

// finishCollections ends the collections that are complete or expired, and sets the timer.
func (c *Certifier) finishCollections() {
	now, wake := c.env.Elapsed(), eventloop.Never
	var ended []*Collection
	c.collections = slices.DeleteFunc(c.collections, func(pending *Collection) bool {
		if pending.isComplete() || now >= pending.expiresAt {
			ended = append(ended, pending)
			return true
		}
		wake = min(wake, pending.retryAt, pending.expiresAt)
		return false
	})
	c.env.SetDeadline(&c.timer, wake, c.handleTimer)
	for _, pending := range ended {
		if !pending.isComplete() {
			pending.done(ir.Quorum{}, c.group.NewUnavailableError("did not get enough signatures in time"))
			continue
		}
		c.recordCertificate(pending.certificate.Signers&^(1<<c.group.Self.Index), now-(pending.expiresAt-certifyTimeout), pending.hasAskedAll)
		c.counters.Certificates++
		pending.done(pending.certificate, nil)
	}
}

func (c *Certifier) retryCollections() {
	for _, pending := range c.collections {
		if c.env.Elapsed() < pending.retryAt {
			continue
		}
		if !pending.hasAskedAll {
			c.counters.SignatureTimeouts++
		}
		if c.machine.GetValidators().Epoch != pending.certificate.Epoch {
			c.resetCertificate(pending)
		}
		c.askAllSigners(pending)
	}
	c.finishCollections()
}

// Reset forgets all requests and signers, and ends the collections with err.
func (c *Certifier) Reset(err *ir.Error) {
	ended := c.collections
	c.requests = requests{}
	for _, pending := range ended {
		pending.done(ir.Quorum{}, err)
	}
}

// GetPreferredSigners returns the bitmap of the peers that sign the next certificate, unless they are slow.
func (c *Certifier) GetPreferredSigners() uint32 { return c.preferredSigners }

// SetPreferredSigners replaces that bitmap.
func (c *Certifier) SetPreferredSigners(signers uint32) { c.preferredSigners = signers }

// DropSigner stops preferring peer.
func (c *Certifier) DropSigner(peer *group.Member) { c.preferredSigners &^= 1 << peer.Index }
