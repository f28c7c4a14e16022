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

// writeToFile only writes: only Linux can read a file by a descriptor that is open for writing.
func writeToFile(file *os.File, data []byte) error {
	_, err := file.Write(data)
	return err
}
