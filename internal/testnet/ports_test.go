package testnet

import "testing"

func TestReservedRangesDoNotOverlap(t *testing.T) {
	first, second := ReservePorts(t, 300), ReservePorts(t, 10)
	if second+10 > first && second < first+300 {
		t.Errorf("the ranges from %d and %d overlap", first, second)
	}
	if !isBlockFree(first) {
		t.Errorf("the ports from %d cannot be opened", first)
	}
}
