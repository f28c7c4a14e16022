package agent

import (
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// Whatever an agent caches about a signature keeps that signature's key epoch, and each use checks the epoch
// again. Clearing the caches at a revision would not be enough: a grace period ends without one, and a request
// in flight fills a cache afterwards.

// isEpochValid reports whether keySet's signatures of epochNumber count now for checkpoints of ledger. A grace
// period ends by the wall clock or by the ledger's time, whichever is later, so one wrong clock extends none.
func (h *Host) isEpochValid(ledger ir.LedgerID, keySet *registry.KeySet, epochNumber uint32) bool {
	epoch := keySet.GetEpoch(epochNumber)
	if epoch == nil || epoch.Revoked {
		return false
	}
	return epoch.ValidUntil == 0 || max(h.getWallTime(), h.Connect(ledger).GetBlockTime()) <= epoch.ValidUntil
}

// IsValidatorEpochValid reports whether the certificates of ledger's validators in epochNumber count now.
func (h *Host) IsValidatorEpochValid(ledger ir.LedgerID, epochNumber uint32) bool {
	return h.isEpochValid(ledger, h.Registry().GetValidators(ledger), epochNumber)
}

func (h *Host) isCertificateValid(checkpoint ir.Checkpoint, certificate ir.Quorum) bool {
	return h.IsValidatorEpochValid(checkpoint.Ledger, certificate.Epoch)
}

func (h *Host) isQuorumValid(key quorumKey, quorum ir.Quorum) bool {
	return h.isEpochValid(key.checkpoint.Ledger, h.Registry().GetKeySet(key.keySet), quorum.Epoch)
}

func (h *Host) getWallTime() ir.Time { return ir.Time(h.Env.Now().UnixMilli()) }
