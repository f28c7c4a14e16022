package sim

// serviceRecord tracks the blocks that a rolled-back ledger can have shown since its rollback.
type serviceRecord struct {
	// terms has the terms whose leader has admitted a transaction or applied a block in service.
	terms map[uint64]bool
	// height is the greatest applied height of a replica in one of those terms, or of one that has answered a read.
	height uint64
}

// recordService is called for each admission and each application. appliedHeight is 0 for an admission.
func (s *simulation) recordService(machine *monitoredMachine, appliedHeight uint64) {
	if !s.rollback.hasHappened(machine.ledger) {
		return
	}
	served := &s.rollback.served
	status, _ := s.getServingStatus(machine.replica)
	if status.Leader && !machine.IsStopped() {
		served.terms[status.Term] = true
	}
	if served.terms[status.Term] {
		served.height = max(served.height, status.AppliedHeight, appliedHeight)
	}
}

// recordRead is called for each read that the replica of l called name answers.
func (s *simulation) recordRead(l *ledgerState, name string) {
	if r := s.rollback; r.hasHappened(l) {
		r.served.height = max(r.served.height, s.GetReplica(name).GetStatus().AppliedHeight)
		s.checkUnprovenBlocks(l)
	}
}
