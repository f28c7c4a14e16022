package fileid

import "testing"

func TestBirthTimeDistinguishesAReusedInode(t *testing.T) {
	stored := Identity{inode: 7, birthTime: 100}
	for identity, expected := range map[Identity]bool{stored: true, {inode: 7, birthTime: 101}: false, {inode: 7}: true, {inode: 8}: false} {
		if isMatch := identity.Matches(stored.String()); isMatch != expected {
			t.Errorf("Matches of %+v is %t, expected %t", identity, isMatch, expected)
		}
	}
}
