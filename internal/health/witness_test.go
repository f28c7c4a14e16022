package health_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/internal/health"
	"github.com/fallowmere/hopgate/internal/ledger/witness"
	"github.com/fallowmere/hopgate/internal/testnet"
	"github.com/fallowmere/hopgate/ir"
	hopgatev1 "github.com/fallowmere/hopgate/proto/hopgate/v1"
)

// B waits for C, and A for B. Both findings name the command that ends the wait of B.
func TestWaitForAWitnessNamesItsCauseAndOneCommand(t *testing.T) {
	current := testnet.Init(t, testnet.Options{Topology: `
ledgers: [{name: A, replicas: 4}, {name: B, replicas: 4}, {name: C, replicas: 4}]
links: [{between: [A, B], protocol: light_client}, {between: [B, C], protocol: light_client}]`}).LoadRegistry()
	conflict := ir.Errorf(ir.CodeRolledBack, "a block is missing")
	for expected, blocker := range map[string]witness.Blocker{
		"ledger skip-witness C":                         {Ledger: 3, Reason: witness.BlockSilent},
		"ledger skip-witness C --ledger B --clock-only": {Ledger: 3, Reason: witness.BlockClock, TimeLead: time.Hour},
		"ledger restore C":                              {Ledger: 3, Reason: witness.BlockStopped},
		"ledger restore B":                              {Ledger: 3, Reason: witness.BlockAnswer, Refusal: conflict},
	} {
		observed := newHealthyObservation(current)
		blockers := map[string]witness.Blocker{"A": {Ledger: 2, Reason: witness.BlockWaiting}, "B": blocker}
		for name, blocker := range blockers {
			observed.Ledgers[name] = health.LedgerObservation{Err: ir.Errorf(ir.CodeUnavailable, "no leader")}
			observed.editProcess(name+"-r1", func(process *health.ProcessObservation) {
				process.Replica.Blockers = []witness.Blocker{blocker}
			})
		}
		findings := slices.DeleteFunc(health.Diagnose(*observed.Observation), func(finding health.Finding) bool {
			return finding.Kind != health.KindLedger || finding.Condition != health.Stuck
		})
		if len(findings) != len(blockers) {
			t.Fatalf("the stuck ledgers are %+v, expected A and B", findings)
		}
		for _, finding := range findings {
			if len(finding.Commands) == 0 || strings.Join(finding.Commands[0], " ") != expected {
				t.Errorf("%s has the remedy %q, expected the command %q", finding.Name, finding.Remedy, expected)
			}
		}
	}
}

// Skipping A would let B serve beside a ledger that is known to have lost blocks.
func TestNoRemedySkipsARolledBackWitness(t *testing.T) {
	current := testnet.Init(t, testnet.Options{Topology: `
ledgers: [{name: A, replicas: 4}, {name: B, replicas: 4}]
links: [{between: [A, B], protocol: light_client}]`}).LoadRegistry()
	contradiction := witness.Blocker{Ledger: 2, Reason: witness.BlockAnswer, Refusal: ir.Errorf(ir.CodeRolledBack, "lost")}
	for _, reason := range []witness.BlockReason{witness.BlockSilent, witness.BlockWaiting} {
		for _, isStopped := range []bool{false, true} {
			observed := newHealthyObservation(current)
			blockers := map[string]witness.Blocker{"A": contradiction, "B": {Ledger: 1, Reason: reason}}
			if isStopped {
				delete(blockers, "A")
				observed.Ledgers["A"].Overview.Rollback = &hopgatev1.Error{}
			}
			for name, blocker := range blockers {
				observed.Ledgers[name] = health.LedgerObservation{Err: ir.Errorf(ir.CodeUnavailable, "no leader")}
				observed.editProcess(name+"-r1", func(process *health.ProcessObservation) {
					process.Replica.Blockers = []witness.Blocker{blocker}
				})
			}
			var commands []string
			for _, finding := range health.Diagnose(*observed.Observation) {
				if finding.Kind == health.KindLedger {
					commands = append(commands, strings.Join(finding.Commands[0], " "))
				}
			}
			if expected := []string{"ledger restore A", "ledger restore A"}; !slices.Equal(commands, expected) {
				t.Errorf("%s, isStopped %t: the commands are %q, expected %q", reason, isStopped, commands, expected)
			}
		}
	}
}

func TestRemedyOfAStopByABatchNamesItsWitness(t *testing.T) {
	observed := newHealthyObservation(testnet.Init(t, testnet.Options{Topology: `
ledgers: [{name: A, replicas: 4}, {name: B, replicas: 4}]
links: [{between: [A, B], protocol: light_client}]`}).LoadRegistry())
	observed.Ledgers["A"].Overview.Rollback = &hopgatev1.Error{
		Detail: "A is stopped; run `hopgate ledger restore A` or `hopgate ledger skip-witness B --ledger A`",
	}
	var commands []string
	for _, finding := range health.Diagnose(*observed.Observation) {
		if finding.Kind == health.KindLedger && finding.Cause == health.CauseRolledBack {
			for _, arguments := range finding.Commands {
				commands = append(commands, strings.Join(arguments, " "))
			}
		}
	}
	if expected := "ledger restore A; ledger skip-witness B --ledger A"; strings.Join(commands, "; ") != expected {
		t.Errorf("the commands are %q, expected %q", commands, expected)
	}
}

func TestNoRemedyRestoresAWitnessWhoseRestoreAwaitsItsPermit(t *testing.T) {
	observed := newPairObservation(t)
	observed.PermittedLedgers = []string{"A"}
	observed.failReads("B")
	observed.editProcess("B-r1", func(process *health.ProcessObservation) {
		process.Replica.Blockers = []witness.Blocker{{Ledger: 1, Reason: witness.BlockStopped}}
	})
	findings := health.Diagnose(*observed.Observation)
	finding := findings[slices.IndexFunc(findings, func(f health.Finding) bool { return f.Kind == health.KindLedger && f.Name == "B" })]
	if expected := "ledger finish-restore A"; strings.Join(finding.Commands[0], " ") != expected {
		t.Errorf("the remedy of B is %q, expected the command %q", finding.Remedy, expected)
	}
}
