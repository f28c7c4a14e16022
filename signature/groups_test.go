package signature

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/fallowmere/hopgate/ir"
)

func splitGroups(checks []Check, groupEnds []int) (groups [][]Check) {
	first := 0
	for _, end := range groupEnds {
		groups, first = append(groups, checks[first:end]), end
	}
	return append(groups, checks[first:])
}

func TestFirstInvalidCheckOfEachGroupIsExact(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for round := range 6 { // Seven keys get tables within the batch, and 1,000 do not.
		invalidPercent, keyCount := []int{1, 20, 90}[round/2], []int{7, 1000}[round%2]
		pool := make([]Check, 1000)
		for index := range pool {
			key, digest := NewPrivateKey(Seed{byte(index % keyCount), byte(index % keyCount >> 8)}), ir.Hash{byte(index), byte(index >> 8)}
			if pool[index] = (Check{key.Public(), digest, key.Sign(digest)}); random.IntN(100) < invalidPercent {
				pool[index].Digest[31] = 1
			}
		}
		var checks []Check
		var expected []bool
		var groupEnds []int
		for index := range len(pool) {
			checks = append(checks, pool[random.IntN(len(pool))])
			if expected = append(expected, checks[index].Digest[31] == 0); random.IntN(5) == 0 {
				groupEnds = append(groupEnds, index+1)
			}
		}
		if !slices.Equal(NewVerifier(0).VerifyBatch(checks), expected) {
			t.Errorf("%d%% invalid: VerifyBatch differs from the expected validity", invalidPercent)
		}
		valid, first := NewVerifier(0).VerifyGroups(splitGroups(checks, groupEnds)), 0
		for _, end := range groupEnds {
			if index, expectedIndex := slices.Index(valid[first:end], false), slices.Index(expected[first:end], false); index != expectedIndex {
				t.Errorf("%d%% invalid: the first invalid check of [%d, %d) has index %d, expected %d", invalidPercent, first, end, index, expectedIndex)
			}
			first = end
		}
	}
}
