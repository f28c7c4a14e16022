package promises

// checkOutcomeLog requires one logged outcome, with its verdict, for each saved message of a flow.
func (c *checker) checkOutcomeLog(flowIndex uint32) {
	flow := c.Flows[flowIndex]
	log := c.OutcomeLogs[flow.Source]
	if log == nil {
		return
	}
	c.report.Counts["logged_outcomes"] += len(flow.Outcomes)
	logged := make(map[uint64]LoggedOutcome, len(flow.Outcomes))
	for _, outcome := range flow.Outcomes {
		// A reader that has started anew gets the earlier outcomes again.
		if earlier, isRepeated := logged[outcome.Sequence]; isRepeated &&
			(earlier.RestartCount == outcome.RestartCount || earlier.Verdict != outcome.Verdict) {
			c.fail("outcome_repeated", "the reader got %s/%s/inbox/%d twice", flow.Source, flow.Destination, outcome.Sequence)
		}
		logged[outcome.Sequence] = outcome
	}
	for index, send := range flow.Sends {
		reference := Reference{FlowIndex: flowIndex, SendIndex: uint32(index)}
		switch outcome, isLogged := logged[send.Sequence]; {
		case send.Result != ResultSaved:
		case (!isLogged || outcome.RestartCount != log.RestartCount) && log.IsComplete && !c.lacksOutcomeByRestore(reference):
			c.failSend("outcome_skipped", reference, "the reader of the outcome log did not get it")
		case isLogged && c.getVerdict(reference) != "" && outcome.Verdict.String() != c.getVerdict(reference): // checkSaved reports a missing one.
			c.failSend("outcome_mismatch", reference, "the outcome log has %s, expected %q", outcome.Verdict, c.getVerdict(reference))
		}
	}
}

func (c *checker) checkOutcomeRereads() {
	for source, log := range c.OutcomeLogs {
		if log.RestartCount > 0 && !c.isRestoredAt(source, runEnd) {
			c.fail("outcome_log_changed", "%s was not restored, and refused a cursor of its own as ahead", source)
		}
		if log.IsComplete && log.RereadChecksum != log.Checksum {
			c.fail("outcome_log_changed", "a second read of the %d outcomes of %s differs from the first", log.ReadCount, source)
		}
	}
}
