package client

// From rules version 3 on, a refusal that stops an ordered channel fences it: the ledger refuses the producer's later
// messages of that channel until a transaction acknowledges the fence. Those messages have no effect even if their
// transaction gets no answer.

// channelFences describes the fences that the results of a window prove. The zero value is empty.
type channelFences struct {
	channels map[channelKey]bool
	// minSequence is that of the first transaction that may have added a fence. It is a lower bound for all channels,
	// because one fence can cover several, and a refusal by a fence adds none.
	minSequence uint64
}

// recordResults adds the fences of answered. The calls must be in sequence order.
func (f *channelFences) recordResults(answered *transaction) {
	for index, result := range answered.results {
		if !result.Err.StopsOrderedChannel() {
			continue
		}
		key, isOrdered := getChannelKey(answered.Ledger, answered.Operations[index])
		if f.minSequence == 0 && (isOrdered || result.Err.IsLinkShareRefusal()) {
			f.minSequence, f.channels = answered.Sequence, map[channelKey]bool{}
		}
		if isOrdered && answered.hasRulesV3 {
			f.channels[key] = true
		}
	}
}

// recordLedgerRevision handles the revision of a heartbeat. The client's registry alone does not prove rules
// version 3, because it can be ahead of the ledger's.
func (p *Producer) recordLedgerRevision(revision uint64) {
	if current := p.client.Registry(); revision >= current.Revision() && current.GetLedger(p.ledger).HasRulesV3() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.hasRulesV3 = true
	}
}

// markFencedOperations sets isFenced in the transactions of w, before they are abandoned.
func (w *window) markFencedOperations() {
	for _, abandoned := range w.transactions {
		w.fences.recordResults(abandoned)
		if abandoned.Acknowledged >= w.fences.minSequence {
			continue
		}
		abandoned.isFenced = map[int]bool{}
		for index, value := range abandoned.Operations {
			key, isOrdered := getChannelKey(abandoned.Ledger, value)
			abandoned.isFenced[index] = isOrdered && w.fences.channels[key] &&
				(abandoned.results == nil || abandoned.results[index].Err != nil)
		}
	}
}
