package signature

import (
	"crypto/sha256"
	"hash/maphash"
	"math"
	"slices"
	"sync"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/signature/internal/comb"
)

// DefaultCacheSize is the number of valid signatures that a replica remembers per generation.
const DefaultCacheSize = 1 << 15

// maxRememberedBatch is the largest batch of VerifyGroups whose signatures enter the cache. A leader checks a
// transaction at admission and again with its block; what a block adds is seldom seen again.
const maxRememberedBatch = 32

// maxExpandedKeys bounds the cache of decompressed keys.
const maxExpandedKeys = 4096

var zip215 = &ed25519.Options{Verify: ed25519.VerifyOptionsZIP_215}

// Check is the claim that Signature is Key's signature of Digest.
type Check struct {
	Key       ir.PublicKey
	Digest    ir.Hash
	Signature ir.Signature
}

func (c *Check) computeHash() ir.Hash {
	var input [128]byte
	copy(input[:], c.Key[:])
	copy(input[32:], c.Digest[:])
	copy(input[64:], c.Signature[:])
	return sha256.Sum256(input[:])
}

// expandedKey is a decompressed key. Its precomputed multiples are made at their first use.
type expandedKey struct {
	getExpanded func() *ed25519.ExpandedPublicKey
	table       keyTable // guarded by Verifier.mutex
}

// pendingCheck is a check that is not in the cache, with a key that is a curve point.
type pendingCheck struct {
	*Check
	key         *expandedKey
	getTable    func() *comb.Table // or nil
	fingerprint uint64
	// group is the index of the check's group. isRepeated is set if the check occurs more than once.
	group               int
	isRepeated, isValid bool
}

// Verifier verifies signatures and remembers the valid ones. Its results never depend on the
// contents of its caches. It is safe for concurrent use.
type Verifier struct {
	mutex     sync.Mutex
	cacheSize int
	// current and previous map the fingerprints of valid checks to their hashes. A fingerprint is a
	// fast hash under seed. It only finds a candidate, which is then compared in full.
	current, previous map[uint64]ir.Hash
	seed              maphash.Seed
	keys              map[ir.PublicKey]*expandedKey
	tables            tableCache
}

// NewVerifier returns a Verifier that remembers between cacheSize and twice as many signatures.
func NewVerifier(cacheSize int) *Verifier {
	return &Verifier{
		cacheSize: cacheSize,
		current:   map[uint64]ir.Hash{},
		previous:  map[uint64]ir.Hash{},
		seed:      maphash.MakeSeed(),
		keys:      map[ir.PublicKey]*expandedKey{},
	}
}

// Verify reports whether check is valid.
func (v *Verifier) Verify(check Check) bool { return v.VerifyBatch([]Check{check})[0] }

// VerifyBatch reports for each of checks whether it is valid. The cost per check falls with their
// number, and is lowest for a key that the Verifier has used often.
func (v *Verifier) VerifyBatch(checks []Check) []bool {
	return v.VerifyGroups(slices.Collect(slices.Chunk(checks, 1)))
}

// VerifyGroups is VerifyBatch of the concatenated groups, for a caller that needs only the first
// invalid check of each group: the later ones may be reported as invalid without being verified.
func (v *Verifier) VerifyGroups(groups [][]Check) []bool {
	return v.verifyGroups(groups, maxRememberedBatch)
}

// RememberValid is VerifyGroups for a caller that will ask again. The valid checks enter the cache, however many.
func (v *Verifier) RememberValid(groups [][]Check) { v.verifyGroups(groups, math.MaxInt) }

func (v *Verifier) verifyGroups(groups [][]Check, maxRememberedCount int) []bool {
	checkCount := 0
	for _, checks := range groups {
		checkCount += len(checks)
	}
	valid := make([]bool, checkCount)
	pending, pendingIndices := v.lookUp(groups, valid)
	if len(pending) == 0 {
		return valid
	}
	verifyPending(pending)
	for index, pendingIndex := range pendingIndices {
		if pendingIndex >= 0 {
			valid[index] = pending[pendingIndex].isValid
		}
	}
	if len(pending) > maxRememberedCount {
		return valid
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	for index := range pending {
		if pending[index].isValid {
			v.remember(&pending[index])
		}
	}
	return valid
}

// lookUp sets valid for the cached checks. It returns the distinct other checks, and for each check
// its index among them, or -1.
func (v *Verifier) lookUp(groups [][]Check, valid []bool) (pending []pendingCheck, pendingIndices []int) {
	pending = make([]pendingCheck, 0, len(valid))
	pendingIndices = make([]int, 0, len(valid))
	indexByFingerprint := make(map[uint64]int, len(valid))
	for group, checks := range groups {
		for index := range checks {
			check, pendingIndex := &checks[index], -1
			fingerprint := maphash.Comparable(v.seed, *check)
			if earlier, ok := indexByFingerprint[fingerprint]; ok && *pending[earlier].Check == *check {
				pendingIndex, pending[earlier].isRepeated = earlier, true
			} else if v.isCached(check, fingerprint) {
				valid[len(pendingIndices)] = true
			} else if key, getTable := v.useKey(check.Key); key != nil {
				pendingIndex, indexByFingerprint[fingerprint] = len(pending), len(pending)
				pending = append(pending, pendingCheck{
					Check: check, key: key, getTable: getTable, fingerprint: fingerprint, group: group,
				})
			}
			pendingIndices = append(pendingIndices, pendingIndex)
		}
	}
	return pending, pendingIndices
}

func (v *Verifier) isCached(check *Check, fingerprint uint64) bool {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	hash, ok := v.current[fingerprint]
	if !ok {
		hash, ok = v.previous[fingerprint]
	}
	return ok && hash == check.computeHash()
}

func (v *Verifier) remember(check *pendingCheck) {
	if len(v.current) >= v.cacheSize {
		v.previous, v.current = v.current, v.previous
		clear(v.current)
	}
	v.current[check.fingerprint] = check.computeHash()
}

// useKey returns nil if key is not a curve point. getTable is nil for a key without a table.
func (v *Verifier) useKey(key ir.PublicKey) (expanded *expandedKey, getTable func() *comb.Table) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	expanded, ok := v.keys[key]
	if !ok {
		if len(v.keys) >= maxExpandedKeys {
			clear(v.keys)
			v.tables = tableCache{}
		}
		expanded = newExpandedKey(key)
		v.keys[key] = expanded
	}
	if expanded == nil {
		return nil, nil
	}
	return expanded, v.tables.useKey(key, &expanded.table)
}

func newExpandedKey(key ir.PublicKey) *expandedKey {
	// SetCompressedY accepts non-canonical encodings, as ZIP-215 requires.
	if _, err := new(curve.EdwardsPoint).SetCompressedY((*curve.CompressedEdwardsY)(&key)); err != nil {
		return nil
	}
	return &expandedKey{getExpanded: sync.OnceValue(func() *ed25519.ExpandedPublicKey {
		expanded, _ := ed25519.NewExpandedPublicKey(key[:]) // key decompresses
		return expanded
	})}
}

// IsStrongKey reports whether key is a curve point that is not of small order. Under ZIP-215 anyone
// can sign for a small-order key, such as the zero value, so the registry refuses them.
func IsStrongKey(key ir.PublicKey) bool {
	var point curve.EdwardsPoint
	return point.UnmarshalBinary(key[:]) == nil && !point.IsSmallOrder()
}
