package messagecmd

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// pipePollTimeoutMs bounds how late waitForPipeReader notices the end of its context.
const pipePollTimeoutMs = 100

// No event reports an empty socket, so waitForSocketReader polls at an interval that doubles between these bounds.
const minSocketPollInterval, maxSocketPollInterval = 20 * time.Microsecond, 10 * time.Millisecond

// writeToReader writes data to a pipe or socket, and returns nil once the reader has read it.
func writeToReader(ctx context.Context, stream *os.File, fileType fs.FileMode, data []byte) error {
	// The kernel interleaves writes above PIPE_BUF with those of other workers. Unlike flock, this lock also excludes a
	// process that has inherited the same descriptor.
	if err := unix.FcntlFlock(stream.Fd(), unix.F_SETLKW, &unix.Flock_t{Type: unix.F_WRLCK}); err != nil {
		return os.NewSyscallError("fcntl", err)
	}
	_, err := stream.Write(data)
	if err = errors.Join(err, unix.FcntlFlock(stream.Fd(), unix.F_SETLK, &unix.Flock_t{Type: unix.F_UNLCK})); err != nil {
		return err
	}
	if fileType == fs.ModeSocket {
		return waitForSocketReader(ctx, stream)
	}
	return waitForPipeReader(ctx, stream)
}

// waitForSocketReader is waitForPipeReader for a socket. Over TCP, it waits only until the reader's machine has the bytes.
func waitForSocketReader(ctx context.Context, socket *os.File) error {
	descriptor := int(socket.Fd())
	for interval := minSocketPollInterval; ; interval = min(2*interval, maxSocketPollInterval) {
		unreadBytes, err := unix.IoctlGetUint32(descriptor, unix.SIOCOUTQ)
		if err != nil {
			return os.NewSyscallError("ioctl", err)
		}
		// A reader that closes its end discards the unread bytes, after it has set the socket's error.
		request := []unix.PollFd{{Fd: int32(descriptor)}}
		switch _, err = unix.Poll(request, 0); {
		case errors.Is(err, unix.EINTR):
			continue
		case err != nil:
			return os.NewSyscallError("poll", err)
		case request[0].Revents&unix.POLLERR != 0:
			return &os.PathError{Op: "write", Path: socket.Name(), Err: unix.EPIPE}
		case unreadBytes == 0:
			return nil
		case ctx.Err() != nil:
			return ctx.Err()
		}
		_ = unix.Nanosleep(new(unix.NsecToTimespec(interval.Nanoseconds())), nil) // time.Sleep takes at least 1 ms.
	}
}

// endPartialLine appends a line feed to a file of size bytes that lacks one. A crash or a full disk leaves part of a
// line, which would otherwise become the start of the next one.
func endPartialLine(file *os.File, size int64) error {
	reader, err := os.Open(fmt.Sprint("/proc/self/fd/", file.Fd()))
	if errors.Is(err, fs.ErrPermission) { // A supervisor has opened the file for this user.
		return nil
	}
	if err != nil {
		return err
	}
	defer reader.Close()
	var last [1]byte
	if _, err = reader.ReadAt(last[:], size-1); err == nil && last[0] != '\n' {
		_, err = file.WriteString("\n")
	}
	return err
}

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
