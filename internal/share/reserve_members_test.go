package share

import (
	"strconv"
	"testing"
)

const memberLimit, memberAmount = 64 << 20, 1 << 10

// fillShare adds all that member may through owner, and returns the new size.
func fillShare(r *Reserve, owner, member string, size uint64) uint64 {
	for ; r.AllowsMember(owner, member, memberAmount, size, memberLimit); size += memberAmount {
		r.AddMember(owner, member, memberAmount, size, memberLimit)
		r.Add(owner, memberAmount, size, memberLimit)
	}
	return size
}

func TestMemberOfManyOwnersLeavesRoomForAnother(t *testing.T) {
	var reserve Reserve
	var size uint64
	for owner := range 20 {
		size = fillShare(&reserve, strconv.Itoa(owner), "heavy", size)
	}
	if added := fillShare(&reserve, "0", "light", size) - size; added < memberLimit/256 {
		t.Errorf("the other member added %d, expected at least %d", added, memberLimit/256)
	}
}

func TestOwnerThatNamesAMemberFalselyLeavesItRoom(t *testing.T) {
	var reserve Reserve
	size := fillShare(&reserve, "forger", "victim", 0)
	if added := fillShare(&reserve, "honest", "victim", size) - size; added < memberLimit/32 {
		t.Errorf("the member added %d, expected at least %d", added, memberLimit/32)
	}
}
