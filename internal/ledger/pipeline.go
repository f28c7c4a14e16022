package ledger

import (
	"fmt"
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/fallowmere/hopgate/internal/stage"
	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/internal/storage"
)

const (
	// Bounds of the time from the start of a block's Prepare to its finality. The signature checks must end
	// within it, and a longer lead lets more blocks share one batch of them (journal/cpu.md).
	minPrepareLead = 170 * time.Millisecond
	maxPrepareLead = time.Second
	// A block is prepared at the first event within prepareSlack of its lead. A timer fires only if
	// there is none, which saves that wake-up under load.
	prepareSlack = 60 * time.Millisecond
	// maxApplyDelay is how long after finality a replica may apply a block that nobody waits for.
	// The replica then applies the block with its next event, which saves a wake-up.
	maxApplyDelay = 300 * time.Millisecond
	// Bounds of the entries that are being prepared, and of the blocks prepared but not applied.
	maxPreparingCount = 8
	maxPreparedCount  = 1024
	maxPreparedBytes  = 32 << 20
	// pendingOverhead is the memory of a pending block besides its data.
	pendingOverhead = 256
)

// pendingBlock is a committed block that is not applied yet, or an entry without blocks.
type pendingBlock struct {
	position logPosition
	// block is entryBlocks[entryOffset], or has height 0 if the entry has no blocks.
	block       statemachine.Block
	entryBlocks []statemachine.Block
	entryOffset int
	// entryData is set in the first block of an entry that this session applies.
	entryData   []byte
	corrections clockCorrections
	size        int
	// finalAt is the quorum's time at which the block is final.
	finalAt    time.Duration
	prepared   any
	isPrepared bool
	// prepareTime is the block's part of the duration of Prepare.
	prepareTime time.Duration
	waiters     []waiter
	// committedAt and preparedAt are the quorum's times at which those stages ended.
	committedAt, preparedAt time.Duration
}

// pipeline takes committed entries through Prepare to Apply.
type pipeline struct {
	blocks       []*pendingBlock
	pendingBytes int
	// Prepare has been started for the first startedCount blocks, which have startedBytes.
	startedCount, startedBytes int
	preparingCount             int
	deliveredHeight            uint64
	// heldResponses make Raft deliver more entries. They are held while the pipeline is full.
	heldResponses []*pb.Message
	timer         deadline
}

// applyTarget is reached when every block up to index that is final at time is applied.
type applyTarget struct {
	index uint64
	time  time.Duration
}

func (r *Replica) hasReached(target applyTarget) bool {
	return r.applied.index >= target.index || len(r.pipeline.blocks) > 0 && r.pipeline.blocks[0].finalAt > target.time
}

func (r *Replica) getApplyLag() time.Duration {
	if !r.clock.isKnown {
		return 0
	}
	for _, pending := range r.pipeline.blocks {
		if pending.block.Height > 0 {
			return max(r.getQuorumTime()-pending.finalAt, 0)
		}
	}
	return 0
}

func (r *Replica) deliverEntries(message *pb.Message) {
	p, now := &r.pipeline, r.getQuorumTime()
	for _, entry := range message.GetEntries() {
		position, appliedCount := getEntryPosition(entry), 0
		if position.index == r.applied.index+1 {
			appliedCount = r.applied.entryOffset
		}
		blocks, corrections, err := decodeEntry(p.deliveredHeight-uint64(appliedCount), entry.GetData())
		checkError(err)
		if appliedCount > 0 && appliedCount >= len(blocks) {
			checkError(fmt.Errorf("%w: the state includes %d blocks of entry %d, which has %d",
				storage.ErrCorrupt, appliedCount, position.index, len(blocks)))
		}
		if len(blocks) == 0 {
			p.addBlock(&pendingBlock{position: position})
		}
		for offset := appliedCount; offset < len(blocks); offset++ {
			p.deliveredHeight++
			p.addBlock(&pendingBlock{
				position: position, block: blocks[offset], entryBlocks: blocks, entryOffset: offset,
				corrections: corrections, finalAt: toClockValue(blocks[offset].Time.Add(r.config.FinalityDelay)),
				committedAt: now, waiters: r.proposer.takeWaiters(position, r.env.Elapsed()),
			})
			if offset == appliedCount {
				p.blocks[len(p.blocks)-1].entryData = entry.GetData()
			}
		}
	}
	p.heldResponses = append(p.heldResponses, message.GetResponses()...)
}

func (p *pipeline) addBlock(pending *pendingBlock) {
	pending.size = pendingOverhead
	for _, transaction := range pending.block.Transactions {
		pending.size += len(transaction)
	}
	p.blocks = append(p.blocks, pending)
	p.pendingBytes += pending.size
}

// advancePipeline applies the final blocks, prepares the next ones and sets the timer.
func (r *Replica) advancePipeline() {
	p := &r.pipeline
	if r.clock.isKnown {
		wake := never
		if r.leader == r.self {
			wake = r.announceCommit()
		}
		for r.startPrepares(); r.canApply(); r.startPrepares() {
			r.applyBlock()
		}
		r.setDeadline(&p.timer, r.toDeadline(min(wake, r.getPipelineWake())), nil)
	}
	// Raft reads the entries of held responses when it campaigns, and applied entries may be compacted.
	for len(p.heldResponses) > 0 && (p.pendingBytes < r.config.MaxPendingBytes || p.heldResponses[0].GetEntries()[0].GetIndex() <= r.applied.index) {
		r.step(p.heldResponses[0])
		p.heldResponses[0], p.heldResponses = nil, p.heldResponses[1:]
	}
}

func (p *pipeline) canStartPrepare() bool {
	return p.startedCount < min(len(p.blocks), maxPreparedCount) && p.preparingCount < maxPreparingCount && p.startedBytes < maxPreparedBytes
}

func (r *Replica) isHeadReady() bool {
	return r.pipeline.startedCount > 0 && r.pipeline.blocks[0].isPrepared && !r.isCommitBehind()
}

func (r *Replica) canApply() bool {
	return r.isHeadReady() && r.pipeline.blocks[0].finalAt <= r.getQuorumTime()
}

// getApplyWake returns the quorum's time by which the first pending block must be applied. Every event applies
// the final blocks, so a follower wakes only for a block that it signs or that a reader waits for.
func (r *Replica) getApplyWake() time.Duration {
	blocks := r.pipeline.blocks
	if r.leader == r.self || len(r.certifier.waitingRequests) > 0 || len(r.watchers) > 0 || r.reads.count > 0 {
		return blocks[0].finalAt
	}
	wake := blocks[0].finalAt + maxApplyDelay
	if r.certifier.isSignerRequested {
		for _, pending := range blocks {
			if !pending.block.IsInterim || pending.finalAt >= wake {
				return min(wake, pending.finalAt)
			}
		}
	}
	return wake
}

// getPipelineWake returns the quorum's time at which the pipeline can advance without another event.
func (r *Replica) getPipelineWake() time.Duration {
	p, wake := &r.pipeline, never
	if r.isHeadReady() {
		wake = r.getApplyWake()
	}
	if p.canStartPrepare() {
		wake = min(wake, p.blocks[p.startedCount].finalAt-r.config.getPrepareLead())
	}
	return wake
}

// startPrepares prepares the entries whose first block is due.
func (r *Replica) startPrepares() {
	p, machine := &r.pipeline, r.machine
	for p.canStartPrepare() && p.blocks[p.startedCount].finalAt-r.config.getPrepareLead()-prepareSlack <= r.getQuorumTime() {
		group := p.takeEntry()
		blocks := group[0].entryBlocks
		if len(blocks) == 0 {
			group[0].isPrepared = true
			continue
		}
		var values []any
		var prepareTime time.Duration
		prepare := func() {
			startedAt := r.env.Elapsed()
			values = machine.Prepare(blocks...)
			prepareTime = r.env.Elapsed() - startedAt
		}
		finish := func() {
			now := r.getQuorumTime()
			for _, pending := range group {
				pending.prepared, pending.isPrepared, pending.preparedAt = values[pending.entryOffset], true, now
				pending.prepareTime = prepareTime / time.Duration(len(blocks))
			}
			p.preparingCount--
		}
		p.preparingCount++
		if slices.ContainsFunc(blocks, func(block statemachine.Block) bool { return len(block.Transactions) > 0 }) {
			r.offload(prepare, finish)
		} else {
			prepare()
			finish()
		}
	}
}

// takeEntry marks the pending blocks of the next entry as started, and returns them.
func (p *pipeline) takeEntry() []*pendingBlock {
	first := p.blocks[p.startedCount]
	group := slices.Clone(p.blocks[p.startedCount:][:max(len(first.entryBlocks)-first.entryOffset, 1)])
	p.startedCount += len(group)
	for _, pending := range group {
		p.startedBytes += pending.size
	}
	return group
}

func (r *Replica) applyBlock() {
	p := &r.pipeline
	pending := p.blocks[0]
	var result statemachine.Result
	if pending.block.Height > 0 {
		// The lag of an earlier leader's block, or of one that a clock step made final, does not measure the CPU.
		isMeasured := r.proposer.isActive && pending.position.term == r.hardState.Term && pending.finalAt > r.clock.steppedTo
		lag, startedAt := r.getQuorumTime()-pending.finalAt, r.env.Elapsed()
		if data := pending.entryData; data != nil {
			r.log.state.BeginEntry(storage.Entry{Index: pending.position.index, Term: pending.position.term, Data: data})
			r.committer.logBytes += uint64(len(data))
		}
		// The block stays in the pipeline during Apply, so that a fault ends its waiters.
		result = r.machine.Apply(pending.block, pending.prepared)
		if r.proposer.isActive {
			r.proposer.admitter.FinishBlock(pending.block.Time, result)
		}
		if isMeasured {
			r.proposer.scheduler.RecordApplyLag(lag, startedAt)
			r.proposer.load.addBlock(pending.block, lag, r.env.Elapsed()-startedAt, pending.prepareTime)
		}
		if len(pending.waiters) > 0 && len(result.Responses) != len(pending.block.Transactions) {
			checkError(fmt.Errorf("the machine returned %d responses for %d transactions",
				len(result.Responses), len(pending.block.Transactions)))
		}
		r.applied.height = pending.block.Height
		r.applied.time = pending.block.Time
		r.applied.corrections = pending.corrections
		r.applied.digest = result.Digest
		r.digests.add(r.applied.getHeightDigest())
		if pending.position.term == r.hardState.Term && !pending.block.PrecedesService {
			r.recordRunningMembers()
		}
		if r.proposer.isActive {
			r.stages.RecordApply(pending.block.Time, stage.BlockTimes{
				FinalAt: pending.finalAt, CommittedAt: pending.committedAt, PreparedAt: pending.preparedAt,
				AppliedAt: r.getQuorumTime(),
			})
		}
		r.counters.BlocksApplied++
		r.counters.TransactionsApplied += uint64(len(pending.block.Transactions))
		if result.Statement != nil && r.recovery.isCurrent {
			r.certifyBlock(pending, result)
		}
	}
	if r.applied.entryOffset++; r.applied.entryOffset >= len(pending.entryBlocks) {
		r.applied.logPosition, r.applied.entryOffset = pending.position, 0
	}
	p.blocks[0], p.blocks = nil, p.blocks[1:]
	p.startedCount--
	p.startedBytes -= pending.size
	p.pendingBytes -= pending.size
	for _, waiting := range pending.waiters {
		waiting.done(result.Responses[waiting.position], nil)
	}
	r.committer.isDirty = true
	r.scheduleStateCommit()
	if pending.block.Height > 0 {
		if r.proposer.isActive {
			r.proposer.updateWake(r.machine, &pending.block)
		}
		r.answerWaitingSignRequests()
		if r.config.OnBlock != nil {
			r.config.OnBlock(r.machine)
		}
		r.notifyWatchers()
	}
}
