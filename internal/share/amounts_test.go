package share

import (
	"encoding/json"
	"maps"
	"math/rand/v2"
	"testing"
)

func TestAmountsAgreeWithAMapAndHaveItsEncoding(t *testing.T) {
	random, model, owners := rand.New(rand.NewPCG(1, 0)), map[string]uint64{}, []string{"", "a", "b"}
	var amounts Amounts
	for step := range 2000 {
		owner, amount := owners[random.IntN(len(owners))], random.Uint64N(3)
		amounts.set(owner, amount)
		if model[owner] = amount; amount == 0 {
			delete(model, owner)
		}
		actual, _ := json.Marshal(amounts)
		expected, _ := json.Marshal(model)
		if random.IntN(8) == 0 {
			if err := json.Unmarshal(expected, &amounts); err != nil {
				t.Fatal(err)
			}
		}
		owner = owners[random.IntN(len(owners))]
		if string(actual) != string(expected) || !maps.Equal(maps.Collect(amounts.All()), model) ||
			amounts.Get(owner) != model[owner] || amounts.Len() != len(model) {
			t.Fatalf("step %d: the amounts are %+v and encode as %s, expected %s", step, amounts, actual, expected)
		}
	}
}
