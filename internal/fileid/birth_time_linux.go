package fileid

import "golang.org/x/sys/unix"

// readBirthTime returns 0 if the kernel, a system call filter or the file system does not provide the birth time.
func readBirthTime(descriptor int) int64 {
	var status unix.Statx_t
	err := unix.Statx(descriptor, "", unix.AT_EMPTY_PATH, unix.STATX_BTIME, &status)
	if err != nil || status.Mask&unix.STATX_BTIME == 0 {
		return 0
	}
	return status.Btime.Sec*1e9 + int64(status.Btime.Nsec)
}
