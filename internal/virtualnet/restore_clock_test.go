package virtualnet_test

import (
	"testing"
	"time"

	"github.com/fallowmere/hopgate/internal/ledger/clientwire"
	"github.com/fallowmere/hopgate/internal/wire"
	"github.com/fallowmere/hopgate/ir"
)

const restoreClockStep = time.Minute

// setAlphaClocks returns once a block with the new corrections is final.
func (n *pair) setAlphaClocks(offset time.Duration) {
	n.setClocks(alpha, offset)
	n.World.RunFor(2 * time.Second)
}

func (n *pair) acceptAlphaClocks(step time.Duration) {
	n.t.Helper()
	n.acceptClocks(alpha, step)
}

func (n *pair) acceptClocks(id ir.LedgerID, step time.Duration) {
	n.t.Helper()
	n.waitForLeader(id)
	leader := n.GetLeader(id)
	n.World.Post(leader, func() {
		if err := n.GetReplica(leader).AcceptClockOffset(step); err != nil {
			n.t.Errorf("AcceptClockOffset(%s) returned %v", step, err)
		}
	})
	n.World.RunFor(2 * time.Second)
}

func (n *pair) rebootAlphaWithCorrectClocks() {
	n.powerOff(n.listReplicas(alpha))
	n.setClocks(alpha, 0)
	n.startAll(n.listReplicas(alpha))
	n.waitForLeader(alpha)
}

// hideWitnessTime keeps every ledger from catching up. A witness's report starts with its time, for which 0 means unknown.
func (n *pair) hideWitnessTime() {
	n.World.Filter = func(from, to string, frame []byte) bool {
		answer, err := clientwire.DecodeWitnessFrame(frame)
		if err != nil || answer.Kind != clientwire.KindWitnessReport {
			return true
		}
		report := wire.NewReader(answer.Items[0])
		report.Uint()
		answer.Items[0] = append(wire.AppendUint(nil, 0), report.Rest()...)
		n.World.Post(to, func() { n.GetReplica(to).Receive(from, answer.Encode()) })
		return false
	}
}

// loseAcceptedStep rolls alpha back to a backup whose block time is restoreClockStep behind. The clocks have offset
// at the backup and at the restore. It returns a transaction of a lost block after the accepted step.
func loseAcceptedStep(t *testing.T, rulesVersion uint32, offset time.Duration) (*pair, *ir.ClientTransaction) {
	t.Helper()
	n := startPairWithRules(t, rulesVersion)
	n.hideWitnessTime()
	n.powerOff(n.listReplicas(alpha))
	n.World.RunFor(restoreClockStep + time.Second)
	n.setClocks(alpha, -restoreClockStep)
	n.startAll(n.listReplicas(alpha))
	n.waitForLeader(alpha)
	n.saveMessage(alpha, "kept")
	n.setAlphaClocks(offset)
	disks := n.backUpAlpha()
	n.setAlphaClocks(0)
	n.acceptAlphaClocks(restoreClockStep)
	lost := n.signSend(alpha, "lost")
	n.requireCode("", alpha, lost)
	n.setClocks(alpha, offset)
	n.powerOff(n.listReplicas(alpha))
	n.signRestore(beta)
	n.restartFrom(disks)
	n.waitForLeader(alpha)
	n.World.RunFor(2 * time.Second)
	return n, lost
}

func TestLostTransactionIsRefusedAfterARestoreThatUndoesAnAcceptedStep(t *testing.T) {
	t.Parallel()
	for name, advanceTime := range map[string]func(*pair){
		"accepted step": func(n *pair) { n.acceptAlphaClocks(restoreClockStep) },
		"step to the witness's time": func(n *pair) {
			n.World.Filter = nil
			n.World.RunFor(2 * time.Second)
			n.requireTimeOffset(alpha, 0)
		},
		"elapsed time": func(n *pair) {
			n.World.RunFor(restoreClockStep)
			n.saveMessage(alpha, "new")
		},
		"elapsed time without a write": func(n *pair) { n.World.RunFor(restoreClockStep) },
		"clocks that are behind for 2 s": func(n *pair) {
			n.setAlphaClocks(-restoreClockStep)
			n.setAlphaClocks(0)
			n.World.RunFor(restoreClockStep)
		},
		"clocks that are behind until after the restore's date": func(n *pair) {
			n.setAlphaClocks(-time.Hour)
			n.World.RunFor(restoreClockStep)
			n.setAlphaClocks(0)
		},
		"clocks that are behind until a reboot": func(n *pair) {
			n.setAlphaClocks(-restoreClockStep)
			n.rebootAlphaWithCorrectClocks()
		},
		"accepted part of the step": func(n *pair) {
			n.setAlphaClocks(-restoreClockStep / 2)
			n.acceptAlphaClocks(restoreClockStep / 2)
			n.setAlphaClocks(0)
			n.World.RunFor(restoreClockStep)
		},
		"restart and accepted step": func(n *pair) {
			n.startAll(n.listReplicas(alpha))
			n.acceptAlphaClocks(restoreClockStep)
		},
		"one slow clock and accepted step": func(n *pair) {
			n.World.SetClockOffset(n.GetLeader(alpha), -time.Hour)
			n.World.RunFor(2 * time.Second)
			n.acceptAlphaClocks(restoreClockStep)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n, lost := loseAcceptedStep(t, 3, 0)
			n.requireCode(ir.CodeRateLimited, alpha, lost)
			advanceTime(n)
			n.requireCode(ir.CodeRolledBack, alpha, lost)
			n.saveMessage(alpha, "new")
		})
	}
}

func TestLostTransactionIsRefusedAfterSlowClocksOfARestoreAreCorrected(t *testing.T) {
	t.Parallel()
	n, lost := loseAcceptedStep(t, 3, -restoreClockStep)
	saved := n.signSend(alpha, "before the steps")
	n.requireCode("", alpha, saved)
	for _, offset := range []time.Duration{-restoreClockStep / 2, 0} {
		n.setAlphaClocks(offset)
		n.acceptAlphaClocks(restoreClockStep / 2)
	}
	n.requireCode(ir.CodeRolledBack, alpha, lost)
	n.requireCode("", alpha, saved)
	n.saveMessage(alpha, "after the steps")
}

func TestLostTransactionIsRefusedAfterARebootCorrectsSlowClocksOfARestore(t *testing.T) {
	t.Parallel()
	n, lost := loseAcceptedStep(t, 3, -restoreClockStep)
	saved := n.signSend(alpha, "before the reboot")
	n.requireCode("", alpha, saved)
	n.rebootAlphaWithCorrectClocks()
	n.requireCode(ir.CodeRolledBack, alpha, lost)
	n.requireCode("", alpha, saved)
	n.saveMessage(alpha, "after the reboot")
}

// The SDKs sign a write again after rolled_back, so no change of the clocks may admit the refused transaction.
func TestRolledBackTransactionStaysRefusedWhenClocksChange(t *testing.T) {
	t.Parallel()
	n, _ := loseAcceptedStep(t, 3, 0)
	refused := n.signSend(alpha, "refused")
	n.setAlphaClocks(-restoreClockStep)
	n.setAlphaClocks(0)
	n.requireCode(ir.CodeRateLimited, alpha, refused)
	for _, offset := range []time.Duration{-restoreClockStep, -time.Hour} {
		n.setAlphaClocks(offset)
		n.requireCode(ir.CodeRolledBack, alpha, refused)
		n.saveMessage(alpha, "new")
		n.setAlphaClocks(time.Hour)
		n.requireCode(ir.CodeRateLimited, alpha, refused)
	}
	n.World.RunFor(restoreClockStep)
	n.requireCode(ir.CodeRolledBack, alpha, refused)
	n.saveMessage(alpha, "after the restore's date")
}

func TestCorrectionOfClocksThatWereAheadAtARestoreAdmitsNewProducers(t *testing.T) {
	t.Parallel()
	n := startPairWithRules(t, 3)
	n.exchangeMessages()
	n.setAlphaClocks(48 * time.Hour)
	n.restoreAlpha()
	n.requireCode(ir.CodeRateLimited, alpha, n.signSend(alpha, "before the correction"))
	n.setAlphaClocks(0)
	n.saveMessage(alpha, "after the correction")
}

func TestNoClockDecidesAboutAScopedTransaction(t *testing.T) {
	t.Parallel()
	for _, offset := range []time.Duration{0, -restoreClockStep} {
		n, lost := loseAcceptedStep(t, 4, offset)
		for _, laterOffset := range []time.Duration{offset, -time.Hour, time.Hour, 0} {
			n.setAlphaClocks(laterOffset)
			n.requireCode(ir.CodeRolledBack, alpha, lost)
			n.saveMessage(alpha, "new")
		}
	}
}

func TestClocksThatAreAheadAtARestoreAndLaterRefuseNoProducer(t *testing.T) {
	t.Parallel()
	n := startPair(t, "light_client")
	n.exchangeMessages()
	n.setAlphaClocks(48 * time.Hour)
	n.restoreAlpha()
	for _, offset := range []time.Duration{48 * time.Hour, 0, 48 * time.Hour} {
		n.setAlphaClocks(offset)
		n.saveMessage(alpha, "new")
	}
}

func TestAcceptedStepAfterARestoreRefusesNoClientWithACorrectClock(t *testing.T) {
	t.Parallel()
	n := startPair(t, "light_client")
	n.restoreAlpha()
	n.setAlphaClocks(10 * time.Minute)
	n.acceptAlphaClocks(10 * time.Minute)
	n.saveMessage(alpha, "new")
}

func TestRebootSoonAfterARestoreRefusesNoNewTransaction(t *testing.T) {
	t.Parallel()
	n := startPair(t, "light_client")
	n.restoreAlpha()
	beforeStep, beforeReboot := n.signSend(alpha, "step"), n.signSend(alpha, "reboot")
	n.setAlphaClocks(48 * time.Hour)
	n.requireCode("", alpha, beforeStep)
	n.setAlphaClocks(0)
	n.powerOff(n.listReplicas(alpha))
	n.World.RunFor(time.Minute)
	n.startAll(n.listReplicas(alpha))
	n.requireCode("", alpha, beforeReboot)
	n.saveMessage(alpha, "after the reboot")
}

func TestRebootRefusesNothingIfItsLastBlockFollowsARestoreByMoreThanTheOutage(t *testing.T) {
	t.Parallel()
	n := startPairWithRules(t, 3)
	n.restoreAlpha()
	n.World.RunFor(2 * time.Minute)
	n.saveMessage(alpha, "last block")
	beforeReboot := n.signSend(alpha, "reboot")
	n.powerOff(n.listReplicas(alpha))
	n.World.RunFor(time.Minute)
	n.startAll(n.listReplicas(alpha))
	n.requireCode("", alpha, beforeReboot)
}
