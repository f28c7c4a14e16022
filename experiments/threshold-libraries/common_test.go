package libraries

import (
	"fmt"
	"testing"
)

var digest = [32]byte{1}

func requireValue[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// roles is the work of one certificate: of each signer, of the coordinator, and of each verifier.
type roles struct {
	sign, coordinate func()
	verify           func() bool
}

// runRoles benchmarks 3 of 5 and 5 of 7. No role's cost depends on the members that do not sign.
func runRoles(b *testing.B, newRoles func(threshold int) roles) {
	for _, threshold := range []int{3, 5} {
		created := newRoles(threshold)
		run := func(name string, work func()) {
			b.Run(fmt.Sprintf("%s/threshold=%d", name, threshold), func(b *testing.B) {
				for b.Loop() {
					work()
				}
			})
		}
		run("signer", created.sign)
		run("coordinator", created.coordinate)
		run("verifier", func() {
			if !created.verify() {
				panic("the combined signature is invalid")
			}
		})
	}
}
