package messagecmd

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// pipePollTimeoutMs bounds how late waitForPipeReader notices the end of its context.
const pipePollTimeoutMs = 100

// No event reports an empty socket, so waitForSocketReader polls at an interval that doubles between these bounds.
const minSocketPollInterval, maxSocketPollInterval = 20 * time.Microsecond, 10 * time.Millisecond

// The bytes of an output that workers lock. A lock needs no data there.
const writerLockOffset, partialLineLockOffset = 0, 1

func setLock(output *os.File, command int, lockType int16, offset int64) error {
	return os.NewSyscallError("fcntl", unix.FcntlFlock(output.Fd(), command, &unix.Flock_t{Type: lockType, Start: offset, Len: 1}))
}

// runExclusively runs write while no other worker writes to output. Unlike flock, this lock also excludes a process that
// has inherited the same descriptor.
func runExclusively(output *os.File, write func() error) error {
	if err := setLock(output, unix.F_SETLKW, unix.F_WRLCK, writerLockOffset); err != nil {
		return err
	}
	return errors.Join(write(), setLock(output, unix.F_SETLK, unix.F_UNLCK, writerLockOffset))
}

// writeToReader writes data to a pipe or socket once that is empty, and returns nil once the reader has read it.
func writeToReader(ctx context.Context, stream *os.File, fileType fs.FileMode, data []byte) error {
	waitForReader := waitForPipeReader
	if fileType == fs.ModeSocket {
		waitForReader = waitForSocketReader
	}
	// No wait holds the lock, so that a paused worker seldom stops the others.
	ended, cancel := context.WithCancel(ctx)
	cancel()
	for isWritten := false; !isWritten; {
		err := runExclusively(stream, func() error {
			if err := waitForReader(ended, stream); err != nil {
				return err
			}
			isWritten = true
			return writeWholeLines(stream, fileType, data)
		})
		if err == nil || errors.Is(err, context.Canceled) {
			err = waitForReader(ctx, stream)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// writeWholeLines keeps a worker that is killed during a write from garbling the line of the next one.
func writeWholeLines(stream *os.File, fileType fs.FileMode, data []byte) error {
	// This lock belongs to the open file, and so outlives a worker that has inherited that.
	marker := unix.Flock_t{Type: unix.F_WRLCK, Start: partialLineLockOffset, Len: 1}
	if err := unix.FcntlFlock(stream.Fd(), unix.F_GETLK, &marker); err != nil {
		return os.NewSyscallError("fcntl", err)
	}
	if marker.Type != unix.F_UNLCK {
		data = append([]byte("\n"), data...)
	}
	if fileType == fs.ModeNamedPipe && len(data) > os.Getpagesize() {
		// A write that fits does not wait, and so is not cut short. Above pipe-max-size, the marker remains.
		_, _ = unix.FcntlInt(stream.Fd(), unix.F_SETPIPE_SZ, len(data))
	}
	if err := setLock(stream, unix.F_OFD_SETLK, unix.F_WRLCK, partialLineLockOffset); err != nil {
		return err
	}
	if _, err := stream.Write(data); err != nil {
		return err
	}
	return setLock(stream, unix.F_OFD_SETLK, unix.F_UNLCK, partialLineLockOffset)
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

// writeToFile writes data after a line feed if file lacks one. A crash or a full disk leaves part of a line, which would
// otherwise become the start of the next one.
func writeToFile(file *os.File, data []byte) error {
	// Closing any descriptor of the file ends the lock, so this one outlasts it.
	reader, err := os.Open(fmt.Sprint("/proc/self/fd/", file.Fd()))
	if err != nil && !errors.Is(err, fs.ErrPermission) { // A supervisor may have opened the file for this user.
		return err
	}
	defer reader.Close()
	return runExclusively(file, func() error {
		last := []byte("\n")
		if size, err := reader.Seek(0, io.SeekEnd); err == nil && size > 0 {
			_, _ = reader.ReadAt(last, size-1) // It fails only if the file was truncated meanwhile.
		}
		if last[0] != '\n' {
			data = append([]byte("\n"), data...)
		}
		_, err := file.Write(data)
		return err
	})
}

// waitForPipeReader returns nil once the reader has read every byte of pipe, and EPIPE if it closed pipe before that.
func waitForPipeReader(ctx context.Context, pipe *os.File) error {
	descriptor := int(pipe.Fd())
	for {
		request := []unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLOUT}}
		timeoutMs := pipePollTimeoutMs
		if ctx.Err() != nil {
			timeoutMs = 0
		}
		if _, err := unix.Poll(request, timeoutMs); err != nil && !errors.Is(err, unix.EINTR) {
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
