package signature

import (
	"fmt"
	"math/big"
	"math/rand/v2"
	"testing"

	"github.com/fallowmere/hopgate/ir"
)

const maxTableUseCount = minTableUseCount + tableUseCountSpread

// useKeyOften returns whether key has a table afterwards.
func useKeyOften(verifier *Verifier, key ir.PublicKey, useCount int) (hasTable bool) {
	for range useCount {
		_, getTable := verifier.useKey(key)
		hasTable = getTable != nil
	}
	return hasTable
}

func TestResultsWithTablesAgreeWithSingleVerificationOnEdgePoints(t *testing.T) {
	points, verifier := listEdgePoints(rand.NewChaCha8([32]byte{})), NewVerifier(0)
	for _, key := range points {
		if !useKeyOften(verifier, key.encoded, maxTableUseCount) {
			t.Fatalf("key %x has no table", key.encoded)
		}
		var checks []Check
		for index, commitment := range points {
			valid := createEdgeCheck(key, commitment, ir.Hash{byte(index)})
			checks = append(checks, valid, addToResponse(valid, big.NewInt(1)), addToResponse(valid, groupOrder))
		}
		for index, isValid := range verifier.VerifyBatch(checks) {
			if isValid != (index%3 == 0) {
				t.Errorf("variant %d of %+v: validity is %t", index%3, checks[index], isValid)
			}
		}
	}
}

// A wrong table would only make every check fall back to the library, which no result shows.
func TestHonestSignatureOfAFrequentKeyNeedsOnlyItsTable(t *testing.T) {
	verifier, checks := NewVerifier(0), make([]Check, 200)
	for index := range checks {
		checks[index] = createCheck(index)
		useKeyOften(verifier, checks[index].Key, maxTableUseCount)
	}
	pending, _ := verifier.lookUp([][]Check{checks}, make([]bool, len(checks)))
	for index := range pending {
		pending[index].key = nil // The library cannot verify without it.
	}
	verifyPending(pending)
	for index := range checks {
		if !pending[index].isValid {
			t.Errorf("check %d is invalid", index)
		}
	}
}

func TestTablesAreBoundedAndMoveToTheKeysInUse(t *testing.T) {
	verifier := NewVerifier(0)
	getKey := func(index int) ir.PublicKey { return NewPrivateKey(Seed{byte(index), byte(index >> 8)}).Public() }
	if useKeyOften(verifier, getKey(0), minTableUseCount-1) {
		t.Error("a rare key has a table")
	}
	for index := range maxTableCount + 1 {
		if hasTable := useKeyOften(verifier, getKey(index), maxTableUseCount); hasTable != (index < maxTableCount) {
			t.Fatalf("key %d: hasTable is %t with a limit of %d tables", index, hasTable, maxTableCount)
		}
	}
	useKeyOften(verifier, getKey(maxTableCount), sweepInterval)
	useKeyOften(verifier, getKey(0), maxTableUseCount)
	if !useKeyOften(verifier, getKey(maxTableCount), sweepInterval) {
		t.Error("a frequent key has no table, although most tables are unused")
	}
	if !useKeyOften(verifier, getKey(0), 1) || useKeyOften(verifier, getKey(1), 1) || len(verifier.tables.owners) != 2 {
		t.Errorf("%d tables remain, expected those of the two keys in use", len(verifier.tables.owners))
	}
}

func BenchmarkVerifyCertificateWithTables(b *testing.B) {
	verifier, checks := NewVerifier(0), []Check{createCheck(0), createCheck(1), createCheck(2), createCheck(3)}
	for _, check := range checks {
		useKeyOften(verifier, check.Key, maxTableUseCount)
	}
	pending, _ := verifier.lookUp([][]Check{checks}, make([]bool, len(checks)))
	b.ReportAllocs()
	for b.Loop() {
		verifyPending(pending)
	}
}

func BenchmarkVerifyWithoutTables(b *testing.B) {
	for _, size := range []struct{ checkCount, keyCount int }{{4, 4}, {32, 32}, {200, 150}, {200, 20}} {
		checks := make([]Check, size.checkCount)
		for index := range checks {
			key, digest := NewPrivateKey(Seed{byte(index % size.keyCount)}), ir.Hash{byte(index)}
			checks[index] = Check{key.Public(), digest, key.Sign(digest)}
		}
		pending := listPending(checks)
		b.Run(fmt.Sprint(size.checkCount, "_of_", size.keyCount, "_keys"), func(b *testing.B) {
			for b.Loop() {
				verifyWithoutTables(pending)
			}
		})
	}
}

// Each call starts with cold CPU caches, as in a process that shares its core.
func BenchmarkVerifyWithColdTables(b *testing.B) {
	verifier, checks, evicting := NewVerifier(0), make([]Check, 64), make([]byte, 256<<20)
	for index := range checks {
		key := NewPrivateKey(Seed{byte(index)})
		checks[index] = Check{key.Public(), ir.Hash{}, key.Sign(ir.Hash{})}
		useKeyOften(verifier, checks[index].Key, maxTableUseCount)
	}
	pending, _ := verifier.lookUp([][]Check{checks}, make([]bool, len(checks)))
	verifyPending(pending)
	for b.Loop() {
		b.StopTimer()
		for offset := 0; offset < len(evicting); offset += 64 {
			evicting[offset]++
		}
		b.StartTimer()
		verifyPending(pending)
	}
}
