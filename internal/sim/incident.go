package sim

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/fallowmere/hopgate/apps/inbox"
	"github.com/fallowmere/hopgate/apps/lending"
	"github.com/fallowmere/hopgate/internal/inspect"
	"github.com/fallowmere/hopgate/ir"
)

const (
	// Of incidentSeedInterval consecutive seeds, one ends with a rollback and one with a key theft. The others
	// end with a forged claim if they have an optimistic link.
	incidentSeedInterval = 4
	// repairInterval is the time between two checks by the operator.
	repairInterval = 2 * time.Second
)

// runIncident adds a phase with a fault outside the trust model, and the operator's remedy. It follows the checks of
// the earlier phases, so that its exemptions do not apply to those.
func (s *simulation) runIncident() {
	if s.plan.window == realWindow || len(s.result.Failures) > 0 {
		return
	}
	var isRepaired bool
	switch s.result.Seed % incidentSeedInterval {
	case 0:
		isRepaired = s.runRollback()
	case 2:
		isRepaired = s.runTheft()
	default:
		isRepaired = s.runForgedClaim()
	}
	if isRepaired {
		s.repeatReleases()
		s.runFinalChecks(s.waitForSettlement())
	}
}

// repairNetwork does what the manual asks of an operator for the problems that remain after the faults.
func (s *simulation) repairNetwork() {
	if s.World.Elapsed() < s.operator.nextRepairAt {
		return
	}
	s.operator.nextRepairAt = s.World.Elapsed() + repairInterval
	s.acceptClocks()
	for _, l := range s.ledgers {
		if state := s.findGateway(l); state != nil && len(s.audit.affectedStreams) > 0 {
			s.resolveMessages(l, state)
		}
	}
}

// resolveMessages gives each unknown outcome that the incident explains its true value. Any other stays unsettled.
func (s *simulation) resolveMessages(l *ledgerState, state inspect.Gateway) {
	var operations []operation
	filter := inspect.UnsettledFilter{NeedsResolutionOnly: true}
	for _, status := range state.ListUnsettled(inspect.UnsettledCursor{}, ir.MaxOperations, filter, s.getTime()) {
		resolve := &ir.Resolve{ID: status.Header.ID, Outcome: ir.Outcome{Verdict: ir.VerdictCancelled}}
		if executions := s.truth.lastSaved[resolve.ID].executions; len(executions) > 0 {
			resolve.Outcome = executions[0]
		}
		if s.audit.isExempt(resolve.ID) {
			operations = append(operations, operation{Operation: resolve})
		}
	}
	if len(operations) > 0 {
		s.submitOperations(s.getAdministrator(l), operations...)
	}
}

// advanceStreams makes the source of each affected stream skip the sequences that its destination has decided.
func (s *simulation) advanceStreams() {
	for _, stream := range s.audit.affectedStreams {
		if state := s.findGateway(s.getLedger(stream.Destination)); state != nil {
			status := state.GetDestinationStatus(ir.MessageID{Stream: stream, Sequence: math.MaxUint64})
			s.submitOperations(s.getAdministrator(s.getLedger(stream.Source)), operation{Operation: &ir.AdvanceStream{
				Destination: stream.Destination, Application: stream.Application, Next: status.HighestDecided + 1,
			}})
		}
	}
}

// repeatReleases sends the releases of collateral on affected streams again. The lender refuses the needless ones.
func (s *simulation) repeatReleases() {
	for _, p := range s.workload.positions {
		if s.audit.isAffected(ir.Stream{Source: p.lender.id, Destination: p.collateral.id, Application: lending.Name}) {
			release := newCall(lending.Name, lending.Request{Method: "release", Loan: p.loan}, nil)
			s.submitOperations(s.getUser(p.lender), release)
			s.World.RunFor(time.Second / 4) // below the lowest rate limit
		}
	}
}

// checkNewTraffic requires a new ordered message to execute on each of flows and on each affected inbox stream.
func (s *simulation) checkNewTraffic(flows [][2]ir.LedgerID) bool {
	for _, stream := range s.audit.affectedStreams {
		if flow := [2]ir.LedgerID{stream.Source, stream.Destination}; !slices.Contains(flows, flow) {
			flows = append(flows, flow)
		}
	}
	var ids []ir.MessageID
	var sendUntilSaved func(flow [2]ir.LedgerID)
	sendUntilSaved = func(flow [2]ir.LedgerID) {
		send := s.newInboxSend(flow[1], "repaired")
		s.submitOperations(s.getUser(s.getLedger(flow[0])), operation{send, func(result ir.OperationResult) {
			if ids = append(ids, result.Sent...); result.Err != nil {
				s.World.After(time.Second, func() { sendUntilSaved(flow) })
			}
		}})
	}
	for _, flow := range flows {
		sendUntilSaved(flow)
	}
	problem := ""
	if !s.waitUntil(s.getSettlementBound(), func() bool { return len(ids) == len(flows) && s.countUnsettled() == 0 }) {
		problem = fmt.Sprintf("%d of %d new messages are saved: %s", len(ids), len(flows), s.describeUnsettled())
	}
	for _, id := range ids {
		if problem == "" && s.truth.lastSaved[id].executedIn == nil {
			problem = s.Registry.FormatMessageID(id) + " has failed"
		}
	}
	if problem != "" {
		s.fail(CheckRemedy, "after the operator's remedy, %s", problem)
	}
	return problem == ""
}

// newInboxSend returns a send with a unique payload. An empty channel makes it unordered.
func (s *simulation) newInboxSend(destination ir.LedgerID, channel string) *ir.Send {
	return &ir.Send{
		Destination: destination, Application: inbox.Name, Channel: channel, Ordered: channel != "",
		Payload: s.newPayload(0),
	}
}
