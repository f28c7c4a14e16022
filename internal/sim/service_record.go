package sim

// serviceRecord tracks the blocks that a rolled-back ledger can have shown since its rollback.
type serviceRecord struct {
	// terms has the terms whose leader has admitted a transaction or applied a block in service.
	terms map[uint64]bool
	// height is the greatest applied height of a replica in one of those terms.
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
