package ledger

import (
	"time"

	"github.com/fallowmere/hopgate/internal/actor"
	"github.com/fallowmere/hopgate/internal/statemachine"
)

const (
	loadSampleInterval = 100 * time.Millisecond
	// maxPrepareCPU bounds the CPU that counts as available to one replica's Prepare and Apply.
	maxPrepareCPU = 4 * actor.Core
)

// loadSampler sums a leader's measurements for the next statemachine.Load. It has no timer of its own.
type loadSampler struct {
	sum                    statemachine.Load
	applyTime, prepareTime time.Duration
	nextSampleAt           time.Duration
}

func (s *loadSampler) addBlock(block statemachine.Block, lag, applyTime, prepareTime time.Duration) {
	s.sum.BlockCount++
	s.sum.TransactionCount += len(block.Transactions)
	for _, transaction := range block.Transactions {
		s.sum.Size += len(transaction)
	}
	s.sum.ApplyLag += lag
	s.applyTime += applyTime
	s.prepareTime += prepareTime
}

func (s *loadSampler) addCommit(committed *proposal, now time.Duration) {
	s.sum.CommittedCount += committed.transactionCount
	s.sum.CommittedSize += committed.uncommittedBytes
	s.sum.CommitLag = now - committed.loggedAt
}

// takeLoad ends the sample. Apply is serial, and Prepare can use all of machineCPU, which is 0 if unknown.
func (s *loadSampler) takeLoad(now time.Duration, machineCPU actor.Millicores) statemachine.Load {
	if machineCPU == 0 || machineCPU > maxPrepareCPU {
		machineCPU = maxPrepareCPU
	}
	load := s.sum
	load.ApplyLag /= time.Duration(max(load.BlockCount, 1))
	load.BusyTime = max(s.applyTime, (s.applyTime+s.prepareTime)*time.Duration(actor.Core)/time.Duration(machineCPU))
	*s = loadSampler{nextSampleAt: now + loadSampleInterval}
	return load
}

// sampleLoad gives the admitter of an active leader its load, if a sample is due.
func (r *Replica) sampleLoad() {
	p, now := &r.proposer, r.env.Elapsed()
	if now < p.load.nextSampleAt {
		return
	}
	load := p.load.takeLoad(now, r.env.GetMachineLoad().Capacity)
	load.Now = r.getNextBlockTime()
	if load.BlockCount == 0 {
		load.ApplyLag = r.getApplyLag()
	}
	for index := range p.proposals {
		if proposed := &p.proposals[index]; proposed.uncommittedBytes > 0 && proposed.position.index > 0 {
			load.CommitLag = max(load.CommitLag, now-proposed.loggedAt)
			break
		}
	}
	p.admitter.ObserveLoad(load)
}
