package messagecmd

import (
	"context"
	"errors"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// pipePollTimeoutMs bounds how late waitForPipeReader notices the end of its context.
const pipePollTimeoutMs = 100

// waitForPipeReader returns nil once the reader has read every byte of pipe, and EPIPE if it closed pipe before that.
func waitForPipeReader(ctx context.Context, pipe *os.File) error {
	descriptor := int(pipe.Fd())
	for {
		request := []unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLOUT}}
		if _, err := unix.Poll(request, pipePollTimeoutMs); err != nil && !errors.Is(err, unix.EINTR) {
			return os.NewSyscallError("poll", err)
		}
		unreadBytes, err := unix.IoctlGetUint32(descriptor, unix.TIOCINQ)
		switch {
		case err != nil || unreadBytes == 0:
			return os.NewSyscallError("ioctl", err)
		case request[0].Revents&unix.POLLERR != 0:
			return &os.PathError{Op: "write", Path: pipe.Name(), Err: unix.EPIPE}
		case ctx.Err() != nil:
			return ctx.Err()
		case request[0].Revents&unix.POLLOUT != 0:
			// With a capacity of one page, POLLOUT means that the pipe is empty. Shrinking fails while it holds more.
			if _, err := unix.FcntlInt(uintptr(descriptor), unix.F_SETPIPE_SZ, os.Getpagesize()); err != nil {
				time.Sleep(time.Millisecond)
			}
		}
	}
}
