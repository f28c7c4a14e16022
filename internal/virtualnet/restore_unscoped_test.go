package virtualnet_test

import (
	"testing"

	"github.com/fallowmere/hopgate/internal/knownissue"
	"github.com/fallowmere/hopgate/ir"
)

// The restore's block time precedes the lost blocks, so a transaction with their validity counts as signed after it.
func TestKnownIssueReconciliationAdmitsAResendAfterARestoreWithSlowClocks(t *testing.T) {
	t.Parallel()
	n, lost := loseAcceptedStep(t, 4, -restoreClockStep)
	lost.IsScoped = false
	digest, _ := lost.Hash(n.Registry.Network())
	lost.Signature = n.ClientKeys[lost.Sender].Sign(digest)
	n.requireCode(ir.CodeRolledBack, alpha, lost)
	n.requireCode("", alpha, n.SignOperations(alpha, &ir.Reconcile{Keys: true}))
	knownissue.Expect(t, n.submitTransaction(alpha, lost).Err == nil, "an unscoped transaction from before the restore is applied")
}
