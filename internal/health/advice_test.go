package health_test

import (
	"strings"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/internal/actor"
	"github.com/fallowmere/hopgate/internal/health"
	"github.com/fallowmere/hopgate/internal/netdir"
	"github.com/fallowmere/hopgate/internal/probe"
	"github.com/fallowmere/hopgate/ir"
	hopgatev1 "github.com/fallowmere/hopgate/proto/hopgate/v1"
)

func expectText(t *testing.T, text, expected string, isPresent bool) {
	t.Helper()
	if strings.Contains(text, expected) != isPresent {
		t.Errorf("got %q, expected it to contain %q: %t", text, expected, isPresent)
	}
}

func TestLostPingsOfAProcessThatWaitsForACoreAdviseCPUFirst(t *testing.T) {
	current := newPairObservation(t).Registry
	for _, name := range []string{"B-r1", "B-r2"} {
		for _, runQueueRatio := range []float64{0.1, 3} {
			o := newHealthyObservation(current)
			o.silencePeer("B-r1", "B-r2")
			o.silencePeer("B-r1", "B-r3")
			o.editProcess(name, func(p *health.ProcessObservation) { p.Load = actor.Load{RunQueueRatio: runQueueRatio} })
			remedy := o.checkProblem(t, "B-r1", health.CausePartition, "[]")
			if strings.HasPrefix(remedy, "give "+name+" more CPU") != (runQueueRatio > 1) {
				t.Errorf("with a RunQueueRatio of %v on %s, the remedy is %q", runQueueRatio, name, remedy)
			}
		}
	}
}

func TestLimitedQueueWithoutADelayIsNotCalledLate(t *testing.T) {
	o := newPairObservation(t)
	o.Ledgers["A"].Replicas[0].CongestedQueues = []client.CongestedQueue{{Stage: "commit", Ledger: "B", Limit: 100}}
	var reasons string
	for _, finding := range health.Diagnose(*o.Observation) {
		reasons += finding.Reason
	}
	expectText(t, reasons, "the commit stage of B was congested", true)
	expectText(t, reasons, "0 ms late", false)
}

func TestFullBacklogRemedyNamesTheLimitOfChannels(t *testing.T) {
	o := newPairObservation(t)
	o.editProcess("A-r1", func(p *health.ProcessObservation) {
		p.Refusals = []probe.RefusalBurst{{Submitter: probe.Submitter{Name: "shop", IsClient: true}, Code: ir.CodeBacklogFull}}
	})
	remedy := o.checkProblem(t, "shop", health.CauseShareExhausted, "[]")
	expectText(t, remedy, "if its error names ordered channels, remove closed ones with `hopgate channel delete`", true)
}

func TestClosedChannelOfAnApplicationAdvisesNoResend(t *testing.T) {
	current := newPairObservation(t).Registry
	for _, sender := range []string{"", "shop"} {
		o := newHealthyObservation(current)
		o.Ledgers["A"].Overview.ClosedChannels = []*hopgatev1.ClosedChannel{
			{Destination: "B", Application: "governance", Sender: sender, Channel: "proposal-1.1", FailedSequence: 1},
		}
		remedy := o.checkProblem(t, "A/B/governance proposal-1.1", health.CauseChannelClosed, "[]")
		expectText(t, remedy, "send the failed messages again", sender != "")
	}
}

func TestCertificateOfTheOperatorToolIsChecked(t *testing.T) {
	o := newPairObservation(t)
	const commands = "[[certificate renew operator-tool]]"
	o.checkProblem(t, netdir.OperatorTool, "", "[]")
	o.OperatorCertificateExpiry = o.Time.AddDate(1, 0, 0)
	o.checkProblem(t, netdir.OperatorTool, "", "[]")
	o.OperatorCertificateExpiry = o.Time.Add(time.Hour)
	o.checkProblem(t, netdir.OperatorTool, health.CauseCertificateExpiring, commands)
	o.OperatorCertificateExpiry = o.Time.Add(-time.Hour)
	o.checkProblem(t, netdir.OperatorTool, health.CauseCertificateExpired, commands)
}

func TestActivationRemedyImpliesNoDowngrade(t *testing.T) {
	o := newPairObservation(t)
	o.deactivateRules()
	expectText(t, o.checkProblem(t, "rules", health.CauseVersionInactive, "[[registry activate-rules]]"), "return to an older binary", false)
}

func TestCancellationByARetirementAdvisesNoResendThere(t *testing.T) {
	for kind, isRetirement := range map[string]bool{"expire": true, "cancel": false} {
		advice := health.GetAdvice(&client.Status{
			ID: "A/B/inbox/1", State: client.StateFailed, Verdict: "cancelled", Deadline: time.Unix(1, 0), Attempts: []client.Attempt{{Kind: kind}},
		})
		expectText(t, advice.Explanation, "retirement", isRetirement)
		expectText(t, advice.Remedy, "send it again", !isRetirement)
	}
}

func TestConflictAdviceNamesAWrongDigest(t *testing.T) {
	advice := health.GetAdvice(&client.Status{ID: "A/B/inbox/1", State: client.StateFailed, Verdict: "id_conflict"})
	expectText(t, advice.Explanation, "The digest is not that of the message", true)
	expectText(t, advice.Remedy, "ask without it", true)
}
