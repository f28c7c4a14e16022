//go:build !linux

package messagecmd

import (
	"context"
	"os"
)

// waitForPipeReader returns at once: only Linux reports the unread bytes at a pipe's write end.
func waitForPipeReader(context.Context, *os.File) error { return nil }
