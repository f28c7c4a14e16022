//go:build !linux

package messagecmd

import (
	"context"
	"io/fs"
	"os"
)

// writeToReader only writes: only Linux reports the unread bytes at the write end of a pipe.
func writeToReader(_ context.Context, stream *os.File, _ fs.FileMode, data []byte) error {
	_, err := stream.Write(data)
	return err
}

// endPartialLine does nothing: only Linux can read a file by a descriptor that is open for writing.
func endPartialLine(*os.File, int64) error { return nil }
