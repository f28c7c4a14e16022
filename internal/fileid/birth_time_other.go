//go:build !linux

package fileid

// readBirthTime returns 0. On macOS a copy can preserve the birth time, so only the inode number identifies a file.
func readBirthTime(int) int64 { return 0 }
