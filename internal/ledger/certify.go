package ledger

import (
	"cmp"
	"math/bits"
	"slices"
	"time"

	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/internal/wire"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/signature"
)

const (
	// preferredSignerTimeout is the wait for the preferred signers before all members are asked.
	// Normally only a majority signs, which saves CPU. A slow signer delays one certificate by this much.
	preferredSignerTimeout = 20 * time.Millisecond
	signRetryInterval      = 250 * time.Millisecond
	certifyTimeout         = 2 * time.Second
	maxCollectionCount     = 4096
	maxStatementSize       = 64 << 10
	// maxEarlyShareCount bounds the signatures that arrived before this replica applied their block.
	maxEarlyShareCount = 256
)

// signatureShare is one member's signature.
type signatureShare struct {
	signer    *member
	epoch     uint32
	digest    ir.Hash
	signature ir.Signature
}

// collection gathers the signatures of one statement.
type collection struct {
	statement          []byte
	digest             ir.Hash
	validators         statemachine.Validators
	certificate        ir.Quorum
	retryAt, expiresAt time.Duration
	hasAskedAll        bool
	done               func(ir.Quorum, *ir.Error)
}

// publication is a block's output. It is sent, in height order, once its collection has ended.
type publication struct {
	height      uint64
	statement   []byte
	topics      []topicData
	certificate ir.Quorum
	hasEnded    bool
	blockTime   ir.Time
	// appliedAt is a monotonic time.
	appliedAt time.Duration
}

type certifier struct {
	collections  []*collection
	publications []*publication
	earlyShares  []signatureShare
	// preferredSigners is the bitmap of the peers that completed the last certificate. Only they
	// sign the next one, unless they are slow.
	preferredSigners uint32
	// isSignerRequested is set on a follower that is one of its leader's preferred signers.
	isSignerRequested bool
	waitingRequests   []signRequest
	timer             deadline
}

// Certify collects a threshold of validators' signatures of a statement that this replica's
// machine endorses. It fails with ir.CodeInvalidArgument if the machine does not.
func (r *Replica) Certify(statement []byte, done func(certificate ir.Quorum, err *ir.Error)) {
	var started *collection
	var err *ir.Error
	if r.isServing() {
		r.runEvent(func() {
			if started, err = r.newCollection(statement, done); err == nil {
				r.startCollection(started, false)
			}
		})
	}
	if started == nil {
		done(ir.Quorum{}, cmp.Or(err, r.newNotServingError()))
	}
}

func (r *Replica) newCollection(statement []byte, done func(ir.Quorum, *ir.Error)) (*collection, *ir.Error) {
	if len(statement) > maxStatementSize {
		return nil, ir.Errorf(ir.CodeTooLarge, "statement of %d bytes exceeds the limit of %d", len(statement), maxStatementSize)
	}
	if len(r.certifier.collections) >= maxCollectionCount {
		return nil, ir.Errorf(ir.CodeOverloaded, "replica %s is certifying %d statements; retry later", r.self.name, maxCollectionCount)
	}
	digest, ok := r.machine.Endorse(statement)
	if !ok {
		return nil, ir.Errorf(ir.CodeInvalidArgument, "the state of ledger %d at height %d does not prove the statement",
			r.config.Ledger, r.applied.height)
	}
	now := r.env.Elapsed()
	created := &collection{
		statement: statement,
		digest:    digest,
		done:      done,
		retryAt:   now + preferredSignerTimeout,
		expiresAt: now + certifyTimeout,
	}
	r.resetCertificate(created)
	return created, nil
}

// resetCertificate starts c's certificate under the current keys with this replica's signature.
func (r *Replica) resetCertificate(c *collection) {
	c.validators = r.machine.GetValidators()
	c.certificate = ir.Quorum{Epoch: c.validators.Epoch}
	if own, ok := r.signDigest(c.validators, c.digest); ok {
		c.certificate.Add(r.self.index, own)
	}
}

// startCollection asks for signatures. With isPushed, the preferred signers send theirs unasked.
func (r *Replica) startCollection(c *collection, isPushed bool) {
	state := &r.certifier
	state.collections = append(state.collections, c)
	state.earlyShares = slices.DeleteFunc(state.earlyShares, func(early signatureShare) bool {
		return r.addShare(c, early)
	})
	switch {
	case c.isComplete():
	case bits.OnesCount32(state.preferredSigners|c.certificate.Signers) < c.validators.Threshold:
		r.askAllSigners(c)
	case !isPushed:
		r.askSigners(c, state.preferredSigners)
	}
	r.finishCollections()
}

func (c *collection) isComplete() bool {
	return len(c.certificate.Signatures) >= c.validators.Threshold
}

func (r *Replica) askAllSigners(c *collection) {
	c.hasAskedAll, c.retryAt = true, r.env.Elapsed()+signRetryInterval
	r.askSigners(c, ^uint32(0))
}

func (r *Replica) askSigners(c *collection, signers uint32) {
	for _, peer := range r.peers {
		if signers&(1<<peer.index) != 0 && !c.certificate.Has(peer.index) {
			frame := wire.AppendUint(r.startPeerFrame(peer, frameSignRequest, len(c.statement)), c.certificate.Epoch)
			r.env.Send(peer.name, append(frame, c.statement...))
		}
	}
}

// addShare reports whether received belongs to c. Members are authenticated and trusted to run
// this code, so only a member's first signature under a key is verified, to catch a wrong key.
func (r *Replica) addShare(c *collection, received signatureShare) bool {
	signer := received.signer
	if received.digest != c.digest || received.epoch != c.certificate.Epoch || signer.index >= len(c.validators.Keys) {
		return false
	}
	if key := c.validators.Keys[signer.index]; signer.verifiedKey != key {
		if !r.config.Verifier.Verify(signature.Check{Key: key, Digest: c.digest, Signature: received.signature}) {
			r.counters.MalformedFrames++
			return true
		}
		signer.verifiedKey = key
	}
	if !c.isComplete() {
		c.certificate.Add(signer.index, received.signature)
	}
	return true
}

func (r *Replica) receiveSignature(peer *member, reader *wire.Reader) error {
	state := &r.certifier
	received := signatureShare{signer: peer, epoch: reader.Uint32(), digest: reader.Hash()}
	copy(received.signature[:], reader.Fixed(len(received.signature)))
	isPushed := reader.Bool()
	if err := reader.Finish(); err != nil {
		return err
	}
	isUsed := false
	for _, c := range state.collections {
		isUsed = r.addShare(c, received) || isUsed
	}
	if isUsed {
		r.finishCollections()
	} else if isPushed {
		state.earlyShares = append(state.earlyShares[max(len(state.earlyShares)+1-maxEarlyShareCount, 0):], received)
	}
	return nil
}

// finishCollections ends the collections that are complete or expired, and sets the timer.
func (r *Replica) finishCollections() {
	state, now, wake := &r.certifier, r.env.Elapsed(), never
	var ended []*collection
	state.collections = slices.DeleteFunc(state.collections, func(c *collection) bool {
		if c.isComplete() || now >= c.expiresAt {
			ended = append(ended, c)
			return true
		}
		wake = min(wake, c.retryAt, c.expiresAt)
		return false
	})
	r.setDeadline(&state.timer, wake, (*Replica).retryCollections)
	for _, c := range ended {
		if !c.isComplete() {
			c.done(ir.Quorum{}, r.newUnavailableError("did not get enough signatures in time"))
			continue
		}
		if c.hasAskedAll {
			state.preferredSigners = c.certificate.Signers &^ (1 << r.self.index)
		}
		r.counters.Certificates++
		c.done(c.certificate, nil)
	}
}

func (r *Replica) retryCollections() {
	for _, c := range r.certifier.collections {
		if r.env.Elapsed() < c.retryAt {
			continue
		}
		if !c.hasAskedAll {
			r.counters.SignatureTimeouts++
		}
		if r.machine.GetValidators().Epoch != c.certificate.Epoch {
			r.resetCertificate(c)
		}
		r.askAllSigners(c)
	}
	r.finishCollections()
}

func (state *certifier) failAll(err *ir.Error) {
	for _, c := range state.collections {
		c.done(ir.Quorum{}, err)
	}
}

// certifyBlock publishes a block's statement on a leader, and signs it on a preferred signer.
func (r *Replica) certifyBlock(block *pendingBlock, result statemachine.Result) {
	state := &r.certifier
	isPushed := !block.block.IsInterim // A signer applies an interim block late, unless it is asked.
	if isPushed && state.isSignerRequested && r.getQuorumTime()-block.finalAt < certifyTimeout {
		r.sendSignature(signRequest{requester: r.leader, statement: result.Statement}, true)
	}
	if !r.isLeading() {
		return
	}
	height, finalAt := block.block.Height+result.HeightOffset, block.finalAt
	queued := &publication{
		height: height, statement: result.Statement, blockTime: block.block.Time, appliedAt: r.env.Elapsed(),
		topics: r.collectTopics(result),
	}
	if len(queued.topics) == 0 {
		return
	}
	started, err := r.newCollection(result.Statement, func(certificate ir.Quorum, _ *ir.Error) {
		queued.certificate, queued.hasEnded = certificate, true
		r.proposer.scheduler.RecordPublication(r.getQuorumTime() - finalAt)
		for len(state.publications) > 0 && state.publications[0].hasEnded {
			next := state.publications[0]
			r.publish(next)
			r.stages.RecordSigning(next.blockTime, r.env.Elapsed()-next.appliedAt)
			state.publications[0], state.publications = nil, state.publications[1:]
		}
	})
	if err != nil {
		r.env.Logger().Warn("a block is not published", "ledger", r.config.Ledger, "height", queued.height, "error", err)
		return
	}
	state.publications = append(state.publications, queued)
	r.startCollection(started, isPushed)
}

func (r *Replica) isSignerRequested(peer *member) bool {
	return r.certifier.preferredSigners&(1<<peer.index) != 0 && r.proposer.isActive && r.hasTopicSubscriber()
}
