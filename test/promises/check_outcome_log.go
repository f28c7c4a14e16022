package promises

import "github.com/fallowmere/hopgate/ir"

// checkOutcomeLog requires one logged outcome, with its verdict, for each saved message of a flow.
func (c *checker) checkOutcomeLog(flowIndex uint32) {
	flow := c.Flows[flowIndex]
	log := c.OutcomeLogs[flow.Source]
	if log == nil {
		return
	}
	c.report.Counts["logged_outcomes"] += len(flow.Outcomes)
	verdicts := make(map[uint64]ir.Verdict, len(flow.Outcomes))
	for _, outcome := range flow.Outcomes {
		if _, isRepeated := verdicts[outcome.Sequence]; isRepeated {
			c.fail("outcome_repeated", "the reader got %s/%s/inbox/%d twice", flow.Source, flow.Destination, outcome.Sequence)
		}
		verdicts[outcome.Sequence] = outcome.Verdict
	}
	for index, send := range flow.Sends {
		reference := Reference{FlowIndex: flowIndex, SendIndex: uint32(index)}
		switch verdict, isLogged := verdicts[send.Sequence]; {
		case send.Result != ResultSaved:
		case !isLogged && log.IsComplete:
			c.failSend("outcome_skipped", reference, "the reader of the outcome log did not get it")
		case isLogged && verdict.String() != c.getVerdict(reference):
			c.failSend("outcome_mismatch", reference, "the outcome log has %s, expected %q", verdict, c.getVerdict(reference))
		}
	}
}

func (c *checker) checkOutcomeRereads() {
	for source, log := range c.OutcomeLogs {
		if log.IsComplete && log.RereadChecksum != log.Checksum {
			c.fail("outcome_log_changed", "a second read of the %d outcomes of %s differs from the first", log.ReadCount, source)
		}
	}
}
