package virtualnet_test

import (
	"testing"
	"time"

	"github.com/fallowmere/hopgate/internal/knownissue"
	"github.com/fallowmere/hopgate/ir"
)

// twoBackups is a pair whose relayers are down. Both backups of alpha have kept, and only the newer has lost.
type twoBackups struct {
	*pair
	older, newer backup
	kept, lost   ir.MessageID
}

func takeTwoBackups(t *testing.T) *twoBackups {
	t.Helper()
	n := &twoBackups{pair: startPair(t, "light_client")}
	n.exchangeMessages()
	n.powerOff(n.listRelayers())
	n.kept = n.saveMessage(alpha, "kept")
	n.World.RunFor(time.Second)
	n.older = toFileCopies(n.backUpAlpha())
	n.lost = n.saveMessage(alpha, "payment")
	n.World.RunFor(time.Second)
	n.newer = toFileCopies(n.backUpAlpha())
	return n
}

// restoreFrom stops the relayers, and returns once alpha serves its next incarnation on disks.
func (n *twoBackups) restoreFrom(disks backup) {
	n.t.Helper()
	n.powerOff(n.listRelayers())
	n.powerOff(n.listReplicas(alpha))
	n.signRestore(beta)
	for _, name := range n.listReplicas(alpha) {
		n.SetRegistry(name, n.current)
	}
	n.restartFrom(disks)
	n.waitUntil("alpha is restored", func() bool {
		return n.GetGateway(alpha) != nil && n.getOverview(alpha).Restore.Incarnation == n.current.GetLedger(alpha).Incarnation
	})
}

// isExecutedAfterRestore restores alpha from disks, and reports whether id executes within 2 minutes.
func (n *twoBackups) isExecutedAfterRestore(disks backup, id ir.MessageID) bool {
	n.t.Helper()
	n.restoreFrom(disks)
	n.startAll(n.listRelayers())
	n.waitForExecution(n.saveMessage(alpha, "after"))
	n.World.RunFor(2 * time.Minute)
	return n.GetGateway(beta).GetDestinationStatus(id).Outcome.Verdict == ir.VerdictExecuted
}

func TestNewerBackupRevivesNoMessageThatWasSentAgain(t *testing.T) {
	t.Parallel()
	n := takeTwoBackups(t)
	n.restoreFrom(n.older)
	repeated := n.saveMessage(alpha, "payment")
	n.startAll(n.listRelayers())
	n.waitForExecution(repeated)
	n.waitForExecution(n.kept)
	if n.isExecutedAfterRestore(n.newer, n.lost) {
		t.Errorf("%v has executed, although the first restore had lost it and %v has replaced it", n.lost, repeated)
	}
	if status, err := n.GetGateway(alpha).GetSourceStatus(n.lost); err != nil || !status.NeedsResolution {
		t.Errorf("%v has the status %+v and the error %v, expected NeedsResolution", n.lost, status, err)
	}
	n.waitForExecution(n.kept)
}

func TestNewerBackupRevivesNoMessageWhoseRepeatWasDeferred(t *testing.T) {
	t.Parallel()
	n := takeTwoBackups(t)
	n.restoreFrom(n.older)
	repeated := n.saveMessage(alpha, "deferred")
	n.startAll(n.listRelayers())
	n.waitUntil("beta has deferred the repeat", func() bool {
		return n.GetGateway(beta).GetDestinationStatus(repeated).DeferralReason != ""
	})
	if n.isExecutedAfterRestore(n.newer, n.lost) {
		t.Errorf("%v has executed, although the first restore had lost it and beta had received %v", n.lost, repeated)
	}
}

func TestKeptMessageExecutesAfterAnIncarnationThatHasSentNothing(t *testing.T) {
	t.Parallel()
	n := takeTwoBackups(t)
	n.restoreFrom(n.older)
	if !n.isExecutedAfterRestore(n.older, n.kept) {
		t.Errorf("%v has not executed, although both restores have kept it", n.kept)
	}
}

func TestKnownIssueNewerBackupRevivesAMessageThatWasNotSentAgain(t *testing.T) {
	t.Parallel()
	n := takeTwoBackups(t)
	n.restoreFrom(n.older)
	if _, err := n.GetGateway(alpha).GetSourceStatus(n.lost); err == nil || err.Code != ir.CodeUnknownMessage {
		t.Fatalf("the status of %v has the error %v, expected %s", n.lost, err, ir.CodeUnknownMessage)
	}
	knownissue.Expect(t, n.isExecutedAfterRestore(n.newer, n.lost), "a message that was unknown_message executes after a restore from a newer backup")
}
