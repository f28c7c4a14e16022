// Package fileid tells a file from its copies.
package fileid

import (
	"fmt"

	"golang.org/x/sys/unix"
)

const textFormat = "%d %d\n"

// Identity is what a copy of a file does not preserve, and a rename, chown, chmod or remount does.
type Identity struct {
	inode uint64
	// birthTime is in Unix nanoseconds, or 0 if unavailable. It distinguishes the files that reuse an inode number.
	birthTime int64
}

// Read returns the identity of the open file with descriptor.
func Read(descriptor uintptr) (Identity, error) {
	var status unix.Stat_t
	err := unix.Fstat(int(descriptor), &status)
	return Identity{inode: status.Ino, birthTime: readBirthTime(int(descriptor))}, err
}

// String returns one line that Matches accepts.
func (i Identity) String() string { return fmt.Sprintf(textFormat, i.inode, i.birthTime) }

// Matches reports whether text starts with the String of the same file.
func (i Identity) Matches(text string) bool {
	var stored Identity
	_, err := fmt.Sscanf(text, textFormat, &stored.inode, &stored.birthTime)
	return err == nil && i.inode == stored.inode &&
		(i.birthTime == stored.birthTime || i.birthTime == 0 || stored.birthTime == 0)
}
