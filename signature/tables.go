package signature

import (
	"crypto/sha512"
	"sync"

	"github.com/oasisprotocol/curve25519-voi/curve/scalar"

	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/signature/internal/comb"
)

const (
	// A key gets a table at its minTableUseCount-th check, or up to tableUseCountSpread later, so that a process does
	// not build all of its tables at once. Building one costs what it saves in about 25 checks.
	minTableUseCount, tableUseCountSpread = 4, 16
	// maxTableCount bounds the tables to 12 MiB. A replica of the reference network uses up to 164 keys.
	maxTableCount = 256
	// sweepInterval is the least number of checks between two searches for unused tables.
	sweepInterval = 1 << 15
)

// keyTable is one key's part of a tableCache.
type keyTable struct {
	// useCount is the number of checks since the last sweep that found the key with a table.
	useCount int
	// get builds the table at its first call. It is nil for a key without one.
	get func() *comb.Table
}

// tableCache gives tables to the keys that are used often. It is not safe for concurrent use.
type tableCache struct {
	// owners are the keys with a table.
	owners []*keyTable
	// checkCount is the number of checks since the last sweep.
	checkCount int
}

// useKey counts a check with key, which is a curve point, and returns state.get.
func (c *tableCache) useKey(key ir.PublicKey, state *keyTable) func() *comb.Table {
	c.checkCount++
	if state.useCount++; state.get != nil || state.useCount < minTableUseCount+int(key[0])%tableUseCountSpread {
		return state.get
	}
	if len(c.owners) == maxTableCount && c.checkCount >= sweepInterval {
		c.dropUnusedTables()
	}
	if len(c.owners) < maxTableCount {
		state.get = sync.OnceValue(func() *comb.Table { return comb.NewKeyTable(key) })
		c.owners = append(c.owners, state)
	}
	return state.get
}

// dropUnusedTables frees the tables of keys that have become rare, such as those of an earlier epoch.
func (c *tableCache) dropUnusedTables() {
	kept := c.owners[:0]
	for _, owner := range c.owners {
		if owner.useCount >= minTableUseCount+tableUseCountSpread {
			kept = append(kept, owner)
		} else {
			owner.get = nil
		}
		owner.useCount = 0
	}
	c.owners, c.checkCount = kept, 0
}

// verifyPending sets isValid. A table only ever accepts a check: the library decides about every other one.
func verifyPending(pending []pendingCheck) {
	equations := make([]comb.Equation, 0, len(pending))
	var withoutTable, unsatisfied []*pendingCheck
	for index := range pending {
		if check := &pending[index]; check.getTable != nil {
			equations = append(equations, comb.Equation{
				Key: check.getTable(), Signature: (*[64]byte)(&check.Signature), Challenge: computeChallenge(check.Check),
			})
		} else {
			withoutTable = append(withoutTable, check)
		}
	}
	comb.CheckEquations(equations)
	for index := range pending {
		if check := &pending[index]; check.getTable != nil {
			if check.isValid, equations = equations[0].IsSatisfied, equations[1:]; !check.isValid {
				unsatisfied = append(unsatisfied, check)
			}
		}
	}
	verifySingly(unsatisfied, -1)
	verifyWithoutTables(withoutTable)
}

// computeChallenge returns k of check, reduced and in little-endian order.
func computeChallenge(check *Check) (challenge [scalar.ScalarSize]byte) {
	var input [96]byte
	copy(input[:], check.Signature[:32])
	copy(input[32:], check.Key[:])
	copy(input[64:], check.Digest[:])
	hash := sha512.Sum512(input[:])
	var reduced scalar.Scalar
	_, _ = reduced.SetBytesModOrderWide(hash[:]) // Both slices have the required size.
	_ = reduced.ToBytes(challenge[:])
	return challenge
}
