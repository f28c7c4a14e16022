package optimistic

import "github.com/fallowmere/hopgate/ir"

func (s *state) getMemberName(role string, memberIndex int) string {
	return s.link.Profile.KeySets[role].Members[memberIndex]
}

// postClaims starts the window of each of checkpoints that has no claim yet.
func (s *state) postClaims(proposerIndex int, generation uint64, checkpoints []ir.Checkpoint) *ir.Error {
	proposer := &s.proposers[proposerIndex]
	name := s.getMemberName(RoleProposer, proposerIndex)
	switch {
	case s.isRemoved(proposerIndex):
		return ir.Errorf(ir.CodeUnauthorized, "proposer %s is removed from the link for a false claim", name)
	case generation != s.getSignedGeneration(proposerIndex):
		return ir.Errorf(ir.CodeUnauthorized, "the claim of proposer %s has generation %d, expected %d",
			name, generation, s.getSignedGeneration(proposerIndex))
	case proposer.openCount+uint64(len(checkpoints)) > MaxOpenClaims:
		return ir.Errorf(ir.CodeBacklogFull, "proposer %s has %d undelivered claims, the limit is %d",
			name, proposer.openCount, MaxOpenClaims)
	}
	var posted []ir.Checkpoint
	for _, checkpoint := range checkpoints {
		if s.getStatus(checkpoint).State == StateMissing {
			if replaced, ok := s.loadClaim(checkpoint); ok {
				s.deleteClaim(replaced)
			}
			s.saveClaim(claim{
				checkpoint: checkpoint,
				state:      StateStanding,
				proposer:   proposerIndex,
				generation: proposer.generation,
				postedAt:   s.link.Now,
				logIndex:   s.logNext,
				downtime:   s.clock.downtime,
			})
			s.link.LogClaim(checkpoint)
			posted = append(posted, checkpoint)
		}
	}
	if len(posted) == 0 {
		return ir.Errorf(ir.CodeDuplicateBatch, "every checkpoint is claimed or delivered already")
	}
	s.link.Store.Set(getIndexKey(prefixLog, s.logNext), appendCheckpoints([]byte{version}, posted))
	s.logNext++
	s.clock.lastStartUptime = s.getRecordedUptime()
	proposer.openCount += uint64(len(posted))
	s.claimCount += uint64(len(posted))
	return nil
}

// challengeClaims voids the standing claims of checkpoints until a certificate answers.
func (s *state) challengeClaims(watcherIndex int, checkpoints []ir.Checkpoint) *ir.Error {
	var challenged []claim
	for _, checkpoint := range checkpoints {
		if s.getStatus(checkpoint).State == StateStanding {
			stored, _ := s.loadClaim(checkpoint)
			stored.state = StateChallenged
			s.saveClaim(stored)
			challenged = append(challenged, stored)
		}
	}
	if len(challenged) == 0 {
		return ir.Errorf(ir.CodeDuplicateBatch, "none of the checkpoints has a claim that can be challenged")
	}
	s.challengeCount += uint64(len(challenged))
	first := challenged[0]
	s.link.Report(ir.Errorf(ir.CodeClaimChallenged, "watcher %s challenged %d claims, the first by proposer %s of height %d with root %.16s",
		s.getMemberName(RoleWatcher, watcherIndex), len(challenged), s.getMemberName(RoleProposer, first.proposer), first.checkpoint.Height, first.checkpoint.Root))
	return nil
}

// resolveHeight reinstates a challenged claim of the certified checkpoint, and removes the proposer
// of every other claim of its height.
func (s *state) resolveHeight(certified ir.Checkpoint) *ir.Error {
	if sender := s.link.Profile.From; certified.GetIncarnation() < sender.Incarnation {
		return ir.Errorf(ir.CodeDuplicateBatch, "height %d precedes the restore of %s", certified.Height, sender.Name)
	}
	hasChanged := false
	for _, stored := range s.listClaims(certified.Height, certified.Height, maxSweepCount) {
		if stored.checkpoint == certified {
			continue
		}
		hasChanged = true
		s.deleteClaim(stored)
		if !s.isVoid(stored) {
			s.removeProposer(stored, certified)
		}
	}
	if s.getStatus(certified).State == StateChallenged {
		stored, _ := s.loadClaim(certified)
		stored.state, hasChanged = StateCertified, true
		s.saveClaim(stored)
		s.answerCount++
	}
	if !hasChanged {
		return ir.Errorf(ir.CodeDuplicateBatch, "height %d has no challenged and no false claim", certified.Height)
	}
	return nil
}

func (s *state) removeProposer(lie claim, certified ir.Checkpoint) {
	removedBelow := uint64(s.link.Profile.GetUnfreezeCount()) + 1
	s.proposers[lie.proposer] = proposerState{generation: lie.generation + 1, removedBelow: removedBelow}
	s.lastRemovalAt = s.link.Now
	s.lieCount++
	s.link.Report(ir.Errorf(ir.CodeClaimChallenged, "proposer %s is removed from the link: it claimed height %d with time %d and root %.16s, but %s certified time %d and root %.16s",
		s.getMemberName(RoleProposer, lie.proposer), certified.Height, lie.checkpoint.Time, lie.checkpoint.Root, s.link.Profile.From.Name, certified.Time, certified.Root))
}
