package share_test

import (
	"strconv"
	"testing"

	"github.com/fallowmere/hopgate/internal/share"
)

func TestOwnersAtTheirSharesLeaveRoomAndGiveAllBack(t *testing.T) {
	const limit = 1 << 16
	for _, ownerCount := range []uint64{1, 2, 50} {
		var quota share.Quota
		for range limit {
			for index := range ownerCount {
				if owner := strconv.FormatUint(index, 10); quota.Allows(owner, 1, limit) {
					quota.Add(owner, 1)
				}
			}
		}
		expected := 3 * limit / (3*ownerCount + 1)
		if !quota.Allows("other", expected/4, limit) {
			t.Errorf("%d owners hold %d of %d, and another is refused", ownerCount, quota.Total, limit)
		}
		for owner, used := range quota.Used.All() {
			if used+3 < expected || used > expected+3 {
				t.Errorf("one of %d owners holds %d, expected %d", ownerCount, used, expected)
			}
			quota.Release(owner, 1)
			quota.Release(owner, limit)
		}
		if quota.Total != 0 || quota.Used.Len() != 0 {
			t.Errorf("the released quota is %+v, expected it to be empty", quota)
		}
	}
}

func TestFirstAmountMayFillTheLimit(t *testing.T) {
	var quota share.Quota
	if !quota.Allows("a", 100, 100) || quota.Allows("a", 101, 100) {
		t.Fatal("expected an empty quota of 100 to allow 100 and to refuse 101")
	}
}

func TestReserveStopsOneOwnerBeforeTheLimit(t *testing.T) {
	const limit, amount = 1 << 40, 1 << 30
	var reserve share.Reserve
	size := uint64(0)
	for range 2 {
		for ; reserve.Allows("a", amount, size, limit); size += amount {
			reserve.Add("a", amount, size, limit)
		}
		if size != limit/16*15 || !reserve.Allows("b", amount, size, limit) {
			t.Fatalf("one owner stopped at %d, expected %d and room for another", size, limit/16*15)
		}
		size -= limit / 8
		reserve.Resize(size, limit)
	}
	if reserve.Resize(limit/2, limit); reserve.Charges.Used.Len() != 0 {
		t.Fatalf("the charges below the reserve are %v, expected none", reserve.Charges.Used)
	}
}
