package virtualnet_test

import (
	"testing"

	"github.com/fallowmere/hopgate/ir"
)

// The restore's block time precedes the lost blocks, so the transaction's validity is that of one signed after it.
func TestReconciliationAdmitsNoResendAfterARestoreWithSlowClocks(t *testing.T) {
	t.Parallel()
	n, lost := loseAcceptedStep(t, 4, -restoreClockStep)
	lost.IsScoped = false
	digest, _ := lost.Hash(n.Registry.Network())
	lost.Signature = n.ClientKeys[lost.Sender].Sign(digest)
	n.requireCode(ir.CodeRolledBack, alpha, lost)
	n.requireCode("", alpha, n.SignOperations(alpha, &ir.Reconcile{Keys: true}))
	n.requireCode(ir.CodeRolledBack, alpha, lost)
}
