package health_test

import (
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/internal/health"
	"github.com/fallowmere/hopgate/internal/ledger/recovery"
	"github.com/fallowmere/hopgate/internal/ledger/witness"
	"github.com/fallowmere/hopgate/internal/probe"
	"github.com/fallowmere/hopgate/internal/testnet"
	"github.com/fallowmere/hopgate/ir"
)

func newPairObservation(t *testing.T) observation {
	t.Helper()
	network := testnet.Init(t, testnet.Options{Topology: formatTopology("protocol: light_client")})
	return newHealthyObservation(network.LoadRegistry())
}

func (o observation) failReads(name string) {
	observed := o.Ledgers[name]
	observed.Overview, observed.Err = nil, ir.Errorf(ir.CodeUnavailable, "no leader")
	o.Ledgers[name] = observed
}

// setRecoveryWait marks the first replicaCount replicas of ledger B as recovering.
func (o observation) setRecoveryWait(wait recovery.Wait, replicaCount int) {
	for index := range replicaCount {
		replica := &o.Ledgers["B"].Replicas[index]
		replica.Recovering = true
		o.editProcess(replica.Name, func(p *health.ProcessObservation) { p.Replica.RecoveryWait = string(wait) })
	}
}

// eraseDisks gives every replica of the ledgers called names the report of a start without data.
func (o observation) eraseDisks(names ...string) {
	for _, name := range names {
		o.failReads(name)
		for _, replica := range o.Ledgers[name].Replicas {
			o.editProcess(replica.Name, func(p *health.ProcessObservation) {
				p.Replica.RecoveryWait = string(recovery.WaitOperator)
			})
		}
	}
}

// stopReplicas fails the probe and the API of the replicas at indices of the ledger called name.
func (o observation) stopReplicas(name string, indices ...int) {
	for _, index := range indices {
		replica := &o.Ledgers[name].Replicas[index]
		replica.Err = syscall.ECONNREFUSED
		o.failProbe(replica.Name, syscall.ECONNREFUSED, health.LocalState{})
	}
}

// downgradeBinaries gives the processes called names the report of 635ed7f.
func (o observation) downgradeBinaries(names ...string) {
	for _, name := range names {
		o.editProcess(name, func(p *health.ProcessObservation) { p.RulesVersion = 0 })
	}
}

func (o observation) deactivateRules() {
	o.Registry.GetLedgerByName("A").RulesVersion, o.Registry.GetLedgerByName("B").RulesVersion = 0, 0
}

// checkProblem compares the cause and the commands of the finding called name, and returns its remedy.
func (o observation) checkProblem(t *testing.T, name string, cause health.Cause, commands string) string {
	t.Helper()
	var problem health.Problem
	findings := health.Diagnose(*o.Observation)
	if index := slices.IndexFunc(findings, func(f health.Finding) bool { return f.Name == name }); index >= 0 {
		problem = findings[index].Problem
	}
	if problem.Cause != cause || fmt.Sprint(problem.Commands) != commands {
		t.Errorf("%s has the problem %+v, expected the cause %q and the commands %s", name, problem, cause, commands)
	}
	return problem.Remedy
}

func TestForcedRecoveryIsAdvisedOnlyWithALog(t *testing.T) {
	const restoreCommands = "[[down B] [ledger restore B] [up B]]"
	const forceCommands = "[[down B] [ledger restore B] [up --force-recovery B]]"
	o := newPairObservation(t)
	o.failReads("B")
	o.setRecoveryWait(recovery.WaitOperator, 3)
	o.checkProblem(t, "B", health.CauseDiskEmpty, forceCommands) // B-r4 has run since index 0.
	o.setRecoveryWait(recovery.WaitOperator, 4)
	o.checkProblem(t, "B", health.CauseDiskEmpty, restoreCommands)
	o.editProcess("B-r4", func(p *health.ProcessObservation) { p.Replica.StartIndex = 7 })
	o.checkProblem(t, "B", health.CauseDiskEmpty, forceCommands)
	o.failProbe("B-r4", syscall.ECONNREFUSED, health.LocalState{})
	o.Ledgers["B"].Replicas[3].Err = syscall.ECONNREFUSED
	o.checkProblem(t, "B", health.CauseDiskEmpty, "[[up B-r4]]")
}

func TestSilentReplicaDoesNotCountAsEmpty(t *testing.T) {
	o := newPairObservation(t)
	o.failReads("B")
	o.setRecoveryWait(recovery.WaitOperator, 3)
	o.editProcess("B-r4", func(p *health.ProcessObservation) { p.Report = probe.Report{} }) // Only its API answers.
	o.checkProblem(t, "B", health.CauseDiskEmpty, "[]")
	o.Ledgers["B"].Replicas[3].Err = os.ErrDeadlineExceeded
	o.failProbe("B-r4", os.ErrDeadlineExceeded, health.LocalState{})
	o.editProcess("B-r4", func(p *health.ProcessObservation) { p.IsConnected = true }) // It is suspended.
	o.checkProblem(t, "B", health.CauseDiskEmpty, "[[down B-r4] [up B-r4]]")
	o.failProbe("B-r4", syscall.ETIMEDOUT, health.LocalState{})
	remedy := o.checkProblem(t, "B", health.CauseDiskEmpty, "[]")
	if !strings.Contains(remedy, "B-r4") || !strings.Contains(remedy, "--lost-replicas") {
		t.Errorf("the remedy %q does not name the silent replica and --lost-replicas", remedy)
	}
}

func TestRemedyNamesEveryEmptyLedger(t *testing.T) {
	o := newPairObservation(t)
	o.eraseDisks("A", "B")
	o.checkProblem(t, "B", health.CauseDiskEmpty, "[[down A B] [ledger restore A B] [up A B]]")
	o.editProcess("A-r4", func(p *health.ProcessObservation) { p.Replica.StartIndex = 7 })
	for _, name := range []string{"A", "B"} {
		o.checkProblem(t, name, health.CauseDiskEmpty, "[[down A B] [ledger restore A B] [up B] [up --force-recovery A]]")
	}
	o.stopReplicas("A", 3) // Its disk may have every block of A.
	o.checkProblem(t, "B", health.CauseDiskEmpty, "[[up A-r4]]")
}

// A is the sequencer. Its restore needs every other ledger, and any other restore needs only A.
func TestRestoreIsListedOnlyIfTheRequiredLedgersRun(t *testing.T) {
	current := testnet.Init(t, testnet.Options{Topology: `
ledgers: [{name: A, replicas: 4}, {name: B, replicas: 4}, {name: C, replicas: 4}]
links: [{between: [A, B], protocol: light_client}, {between: [B, C], protocol: light_client}]
`}).LoadRegistry()
	o := newHealthyObservation(current)
	o.eraseDisks("B", "C")
	o.stopReplicas("C", 3)
	o.checkProblem(t, "B", health.CauseDiskEmpty, "[[down B] [ledger restore B] [up B]]")
	o.eraseDisks("A")
	for _, name := range []string{"A", "B", "C"} {
		o.checkProblem(t, name, health.CauseDiskEmpty, "[[up C-r4]]")
	}

	o = newHealthyObservation(current)
	o.eraseDisks("A")
	o.stopReplicas("B", 3)
	o.checkProblem(t, "A", health.CauseDiskEmpty, "[[down A] [ledger restore A] [up A]]")
	o.failReads("B")
	o.editProcess("B-r1", func(p *health.ProcessObservation) {
		p.Replica.Blockers = []witness.Blocker{{Ledger: 1, Reason: witness.BlockSilent}}
	})
	o.checkProblem(t, "A", health.CauseDiskEmpty, "[[down A] [ledger restore A] [up A]]")
	o.stopReplicas("B", 0)
	o.checkProblem(t, "A", health.CauseDiskEmpty, "[[up B-r1 B-r4]]")
}

func TestRestoreRemedyCopiesBackupsAndRevisionsBeforeTheStart(t *testing.T) {
	expected := regexp.MustCompile("hopgate down B.*backups.*hopgate ledger restore B.*copy revisions/.*hopgate up ")
	o := newPairObservation(t)
	o.eraseDisks("B")
	for startIndex, command := range map[uint64]string{0: "up B", 7: "up --force-recovery B"} {
		o.editProcess("B-r4", func(p *health.ProcessObservation) { p.Replica.StartIndex = startIndex })
		remedy := o.checkProblem(t, "B", health.CauseDiskEmpty, "[[down B] [ledger restore B] ["+command+"]]")
		if !expected.MatchString(remedy) {
			t.Errorf("the remedy %q does not match %q", remedy, expected)
		}
	}
}

func TestRestoreRemedyNamesDataThatIsSetAside(t *testing.T) {
	o := newPairObservation(t)
	o.eraseDisks("B")
	remedy := o.checkProblem(t, "B", health.CauseDiskEmpty, "[[down B] [ledger restore B] [up B]]")
	if !strings.Contains(remedy, ".discarded") {
		t.Errorf("the remedy %q does not name the suffix .discarded", remedy)
	}
}

func TestAgentWithoutTheActiveRulesIsReported(t *testing.T) {
	o := newPairObservation(t)
	o.downgradeBinaries("relayer-1")
	o.checkProblem(t, "relayer-1", health.CauseMixedReleases, "[[down relayer-1] [up relayer-1]]")
	o.deactivateRules()
	o.checkProblem(t, "relayer-1", "", "[]")
}

func TestCertificateRemediesIncludeTheInstallation(t *testing.T) {
	o := newPairObservation(t)
	o.editProcess("A-r1", func(p *health.ProcessObservation) { p.CertificateExpiry = o.Time.Add(-time.Hour) })
	o.editProcess("A-r2", func(p *health.ProcessObservation) { p.CertificateExpiry = o.Time.Add(time.Hour) })
	o.editProcess("A-r3", func(p *health.ProcessObservation) { p.CertificateError = "no PEM data" })
	for _, remedy := range []string{
		o.checkProblem(t, "A-r1", health.CauseCertificateExpired, "[[certificate renew A-r1] [up A-r1]]"),
		o.checkProblem(t, "A-r2", health.CauseCertificateExpiring, "[[certificate renew A-r2]]"),
		o.checkProblem(t, "A-r3", health.CauseCertificateInvalid, "[[certificate renew A-r3]]"),
	} {
		if !strings.Contains(remedy, "copy processes/") {
			t.Errorf("the remedy %q does not install the certificate", remedy)
		}
	}
}

func TestEverySkipOfAWitnessRequiresRightClocks(t *testing.T) {
	o := newPairObservation(t)
	o.failReads("B")
	for commands, blocker := range map[string]witness.Blocker{
		"[[ledger skip-witness A]]": {Reason: witness.BlockSilent},
		"[[ledger skip-witness A --ledger B]]": {
			Reason: witness.BlockAnswer, Refusal: ir.Errorf(ir.CodeInternal, "failure"),
		},
		"[[ledger restore B] [ledger skip-witness A --ledger B]]": {
			Reason: witness.BlockAnswer, Refusal: ir.Errorf(ir.CodeRolledBack, "lost block"),
		},
	} {
		blocker.Ledger = 1
		o.editProcess("B-r1", func(p *health.ProcessObservation) { p.Replica.Blockers = []witness.Blocker{blocker} })
		if remedy := o.checkProblem(t, "B", health.CauseWitnessMissing, commands); !strings.Contains(remedy, "clocks") {
			t.Errorf("the remedy %q has no condition on the clocks", remedy)
		}
	}
}
