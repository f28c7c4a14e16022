package node

import (
	"os"
	"strconv"

	"golang.org/x/sys/unix"
)

// sessionNice is the last value that setSessionNice has set.
var sessionNice int

// setSessionNice tries to set the nice value of the process's session. Unlike a thread's, that value can return to 0
// without a privilege. The kernel allows one change per 100 ms on a machine, so the caller repeats the call. It ignores
// the value under a control group's CPU controller. A session that other programs may share is left alone.
func setSessionNice(nice int) {
	if nice == sessionNice {
		return
	}
	if sessionID, _ := unix.Getsid(0); sessionID == os.Getpid() && os.WriteFile("/proc/self/autogroup", []byte(strconv.Itoa(nice)), 0) == nil {
		sessionNice = nice
	}
}
