package agent

import (
	"cmp"
	"maps"
	"math/bits"
	"slices"
	"time"

	"github.com/fallowmere/hopgate/internal/actor"
	"github.com/fallowmere/hopgate/internal/wire"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
	"github.com/fallowmere/hopgate/signature"
)

const (
	collectionTimeout = time.Second
	// verificationPeriod is how long replies are verified after a receiver found an invalid signature.
	verificationPeriod = time.Minute
)

// SignatureRequest names the signatures to collect.
type SignatureRequest struct {
	Role       string
	KeySet     *registry.KeySet
	Checkpoint ir.Checkpoint
	// Certificate may be empty for signers that follow the ledger themselves.
	Certificate ir.Quorum
}

type quorumKey struct {
	role, keySet string
	checkpoint   ir.Checkpoint
}

// collector gathers signatures. It leaves their verification to the receiving ledger, which must do
// it anyway, until that ledger reports an invalid one.
type collector struct {
	host        *Host
	quorums     memo[quorumKey, ir.Quorum]
	groups      map[string]*signerGroup
	collections map[uint64]*collection
	verifyUntil time.Duration
}

type collection struct {
	SignatureRequest
	id    uint64
	group *signerGroup
	frame []byte
	// asked and answered are bitmaps of members.
	asked, answered uint32
	// startedAt is a monotonic time.
	startedAt time.Duration
	// middleReplyAt is the monotonic time at which half of a quorum had answered, or 0.
	middleReplyAt time.Duration
	// quorums has one element per epoch, because members may learn of a rotation at different times.
	quorums     []ir.Quorum
	lastRefusal string
	timer       actor.Timer
	finish      func(ir.Quorum, *ir.Error)
}

// CollectSignatures returns a quorum of the key set's signatures of the checkpoint in its role. It
// asks once for all links, and may call done before it returns.
func (h *Host) CollectSignatures(request SignatureRequest, done func(ir.Quorum, *ir.Error)) {
	h.collector.quorums.get(quorumKey{
		role:       request.Role,
		keySet:     request.KeySet.Name,
		checkpoint: request.Checkpoint,
	}, done, func(finish func(ir.Quorum, *ir.Error)) {
		h.collector.getGroup(request.KeySet).gatherer.add(h.Env, request.Checkpoint.Ledger, func() {
			h.collector.start(&collection{SignatureRequest: request, finish: finish})
		})
	})
}

func (c *collector) getGroup(keySet *registry.KeySet) *signerGroup {
	group := c.groups[keySet.Name]
	if group == nil {
		group = newSignerGroup(keySet.Members)
		c.groups[keySet.Name] = group
	}
	return group
}

func (c *collector) start(started *collection) {
	env, keySet := c.host.Env, started.KeySet
	started.id, started.group = env.Random().Uint64(), c.getGroup(keySet)
	started.frame = signRequest{
		id:          started.id,
		revision:    c.host.Registry().Revision(),
		keySet:      keySet.Name,
		checkpoint:  started.Checkpoint,
		certificate: started.Certificate,
	}.encode()
	c.collections[started.id], started.startedAt = started, env.Elapsed()
	threshold := keySet.GetEpoch(keySet.Active).Threshold
	started.group.replaceStraggler(threshold, env.Elapsed())
	c.requestSignatures(started, threshold)
	started.timer = env.After(started.group.hedgeDelay.Get(), func() {
		started.demoteUnanswered()
		c.requestSignatures(started, len(keySet.Members))
		started.timer = env.After(collectionTimeout, func() { c.fail(started) })
	})
}

// requestSignatures sends the request to up to count members that have not been asked.
func (c *collector) requestSignatures(pending *collection, count int) {
	for _, index := range pending.group.order {
		if count > 0 && pending.asked&(1<<index) == 0 {
			pending.asked |= 1 << index
			count--
			c.host.Env.Send(pending.group.members[index], pending.frame)
		}
	}
}

func (c *collector) finishCollection(ended *collection, quorum ir.Quorum, err *ir.Error) {
	ended.timer.Stop()
	delete(c.collections, ended.id)
	ended.finish(quorum, err)
}

func (c *collector) fail(failed *collection) {
	c.finishCollection(failed, ir.Quorum{}, ir.Errorf(ir.CodeUnavailable, "too few members of key set %s signed height %d (answered: %b, last refusal: %q)",
		failed.KeySet.Name, failed.Checkpoint.Height, failed.answered, failed.lastRefusal))
}

// demoteEverywhere stops preferring peer, whose connection broke.
func (c *collector) demoteEverywhere(peer string) {
	for _, name := range slices.Sorted(maps.Keys(c.groups)) {
		c.groups[name].demote(slices.Index(c.groups[name].members, peer))
	}
}

// recordLateReply notes that peer is slow rather than down.
func (c *collector) recordLateReply(peer string) {
	for _, group := range c.groups {
		if index := slices.Index(group.members, peer); index >= 0 {
			group.states[index].isUnusable = false
			group.recordLag(index, maxLag)
		}
	}
}

func (c *collector) handleReply(from string, reader *wire.Reader) {
	reply := readSignReply(reader)
	pending := c.collections[reply.id]
	if reader.Finish() != nil {
		return
	}
	if pending == nil {
		c.recordLateReply(from)
		return
	}
	index := slices.Index(pending.group.members, from)
	if index < 0 || pending.answered&(1<<index) != 0 {
		return
	}
	pending.answered |= 1 << index
	keySet := c.host.Registry().GetKeySet(pending.KeySet.Name)
	epoch := keySet.GetEpoch(reply.signer.Epoch)
	isEpochValid := c.host.isEpochValid(pending.Checkpoint.Ledger, keySet, reply.signer.Epoch)
	if isEpochValid && c.isUsable(pending, epoch, index, reply.signer) {
		pending.recordReply(index, epoch.Threshold, c.host.Env.Elapsed())
		if quorum := pending.add(index, reply.signer); len(quorum.Signatures) == epoch.Threshold {
			pending.demoteUnanswered() // a member that was only late must not stay behind one that is down
			pending.group.hedgeDelay.AddSample(c.host.Env.Elapsed() - pending.startedAt)
			c.finishCollection(pending, quorum, nil)
			return
		}
	} else {
		pending.lastRefusal = reply.refusal
		pending.group.demote(index)
	}
	switch {
	case pending.answered == 1<<len(pending.group.members)-1:
		c.fail(pending)
	case pending.answered == pending.asked:
		c.requestSignatures(pending, len(pending.group.members))
	}
}

func (c *collector) isUsable(pending *collection, epoch *registry.Epoch, memberIndex int, signer ir.Quorum) bool {
	if signer.Signers != 1<<memberIndex {
		return false
	}
	if c.host.Env.Elapsed() >= c.verifyUntil {
		return true
	}
	digest := ir.HashForRole(pending.Role, pending.Checkpoint.Hash(c.host.Registry().Network()))
	return c.host.config.Signatures.Verify(signature.Check{Key: epoch.Keys[memberIndex], Digest: digest, Signature: signer.Signatures[0]})
}

// recordReply takes a usable reply of the member with memberIndex. Once further members are asked, a lag says nothing.
func (c *collection) recordReply(memberIndex, threshold int, now time.Duration) {
	if c.middleReplyAt == 0 && 2*bits.OnesCount32(c.answered) >= threshold {
		c.middleReplyAt = now
	}
	if c.group.states[memberIndex].isUnusable = false; bits.OnesCount32(c.asked) <= threshold {
		c.group.recordLag(memberIndex, now-cmp.Or(c.middleReplyAt, now))
	}
}

// demoteUnanswered moves the members that were asked and have not answered to the end of their group.
func (c *collection) demoteUnanswered() {
	for index := range c.group.members {
		if (c.asked&^c.answered)&(1<<index) != 0 {
			c.group.demote(index)
		}
	}
}

// add returns the quorum of signer's epoch with signer's signature added.
func (c *collection) add(memberIndex int, signer ir.Quorum) ir.Quorum {
	index := slices.IndexFunc(c.quorums, func(quorum ir.Quorum) bool { return quorum.Epoch == signer.Epoch })
	if index < 0 {
		index = len(c.quorums)
		c.quorums = append(c.quorums, ir.Quorum{Epoch: signer.Epoch})
	}
	c.quorums[index].Add(memberIndex, signer.Signatures[0])
	return c.quorums[index]
}
