package agent

import (
	"cmp"
	"slices"
	"time"

	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/verifier"
)

const (
	// observationDelay is how long certificates that nobody waits for are gathered into one batch.
	observationDelay = 250 * time.Millisecond
	// maxCheckedCount bounds the checkpoints that are remembered per ledger.
	maxCheckedCount = 1 << 17
)

type checkedCheckpoint struct {
	height uint64
	time   ir.Time
	root   ir.Hash
	// epoch is that of the certificate that was verified.
	epoch uint32
}

type pendingCheck struct {
	checkpoint  ir.Checkpoint
	certificate ir.Quorum
	done        func(*ir.Error)
}

// Checker verifies ledgers' certificates in batches and remembers the checkpoints that passed, at
// 56 bytes each. A checkpoint counts only while the key epoch of its certificate is valid.
type Checker struct {
	// Retention is how far behind a ledger's newest checkpoint the others are remembered.
	Retention ir.Duration

	host *Host
	// checked is sorted by height.
	checked     map[ir.LedgerID][]checkedCheckpoint
	pending     []pendingCheck
	isScheduled bool
}

// NewChecker returns a Checker that remembers only each ledger's newest checkpoint.
func NewChecker(host *Host) *Checker {
	return &Checker{host: host, checked: map[ir.LedgerID][]checkedCheckpoint{}}
}

func (c *Checker) search(checkpoint ir.Checkpoint) (index int, hasHeight bool) {
	return slices.BinarySearchFunc(c.checked[checkpoint.Ledger], checkpoint.Height, func(checked checkedCheckpoint, height uint64) int {
		return cmp.Compare(checked.height, height)
	})
}

// Has reports whether checkpoint is remembered as certified in an epoch that is valid now.
func (c *Checker) Has(checkpoint ir.Checkpoint) bool {
	_, isValid := c.findEpoch(checkpoint)
	return isValid
}

func (c *Checker) findEpoch(checkpoint ir.Checkpoint) (epoch uint32, isValid bool) {
	index, hasHeight := c.search(checkpoint)
	if !hasHeight {
		return 0, false
	}
	found := &c.checked[checkpoint.Ledger][index]
	isEqual := found.time == checkpoint.Time && found.root == checkpoint.Root
	return found.epoch, isEqual && c.host.IsValidatorEpochValid(checkpoint.Ledger, found.epoch)
}

// Observe verifies certificate with the next batch.
func (c *Checker) Observe(checkpoint ir.Checkpoint, certificate ir.Quorum) {
	c.pending = append(c.pending, pendingCheck{checkpoint: checkpoint, certificate: certificate, done: nil})
	if len(c.pending) == 1 {
		c.host.Env.After(observationDelay, c.Flush)
	}
}

// Verify verifies certificate together with those that arrive in the same burst of events.
func (c *Checker) Verify(checkpoint ir.Checkpoint, certificate ir.Quorum, done func(*ir.Error)) {
	c.pending = append(c.pending, pendingCheck{checkpoint: checkpoint, certificate: certificate, done: done})
	if !c.isScheduled {
		c.isScheduled = true
		c.host.Env.After(0, c.Flush)
	}
}

// Confirm succeeds if checkpoint is remembered, and otherwise gets and verifies its certificate. done
// gets the certificate's epoch, and may be called before Confirm returns.
func (c *Checker) Confirm(checkpoint ir.Checkpoint, done func(epoch uint32, err *ir.Error)) {
	if epoch, isValid := c.findEpoch(checkpoint); isValid {
		done(epoch, nil)
		return
	}
	c.host.GetCertificate(checkpoint, func(certificate ir.Quorum, err *ir.Error) {
		if err != nil {
			done(0, err)
			return
		}
		c.Verify(checkpoint, certificate, func(err *ir.Error) { done(certificate.Epoch, err) })
	})
}

// Flush verifies the pending certificates now.
func (c *Checker) Flush() {
	pending := c.pending
	c.pending, c.isScheduled = nil, false
	batch := c.host.newVerifier().NewBatch(c.host.getWallTime())
	results := make([]*verifier.Result, len(pending))
	for index, check := range pending {
		results[index] = batch.AddAttestations(verifier.NewCertificate(c.host.Registry(), check.checkpoint.Ledger, check.checkpoint, check.certificate))
	}
	batch.Verify()
	for index, check := range pending {
		err := results[index].Err
		if err == nil && !c.host.isCertificateValid(check.checkpoint, check.certificate) {
			err = ir.Errorf(ir.CodeInactiveProfile, "epoch %d has ended by the time of ledger %d",
				check.certificate.Epoch, check.checkpoint.Ledger)
		}
		if err == nil {
			c.cacheCheckpoint(check.checkpoint, check.certificate.Epoch)
		} else {
			c.host.DiscardCertificate(check.checkpoint)
		}
		if check.done != nil {
			check.done(err)
		}
	}
}

func (c *Checker) cacheCheckpoint(checkpoint ir.Checkpoint, epoch uint32) {
	added := checkedCheckpoint{height: checkpoint.Height, time: checkpoint.Time, root: checkpoint.Root, epoch: epoch}
	checked := c.checked[checkpoint.Ledger]
	if index, hasHeight := c.search(checkpoint); hasHeight {
		checked[index] = added
	} else {
		checked = slices.Insert(checked, index, added)
	}
	// A forged checkpoint with a distant time would otherwise evict every genuine one, even after its revocation.
	for len(checked) > 1 && !c.host.IsValidatorEpochValid(checkpoint.Ledger, checked[len(checked)-1].epoch) {
		checked = checked[:len(checked)-1]
	}
	for len(checked) > maxCheckedCount || checked[len(checked)-1].time.Sub(checked[0].time) > c.Retention {
		checked = checked[1:]
	}
	c.checked[checkpoint.Ledger] = checked
}
