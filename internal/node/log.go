package node

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"runtime/pprof"
	"sync"
	"time"

	"github.com/fallowmere/hopgate/internal/atomicfile"
	"github.com/fallowmere/hopgate/ir"
)

const (
	// maxLogSize bounds a log file and its one predecessor.
	maxLogSize      = 4 << 20
	profileDuration = 10 * time.Second
)

func newLogger(output io.Writer, name string) (*slog.Logger, error) {
	var level slog.Level
	if text := cmp.Or(os.Getenv("HOPGATE_LOG_LEVEL"), "info"); level.UnmarshalText([]byte(text)) != nil {
		return nil, ir.Errorf(ir.CodeInvalidArgument, "HOPGATE_LOG_LEVEL is %q, expected debug, info, warn or error", text)
	}
	return slog.New(slog.NewJSONHandler(output, &slog.HandlerOptions{Level: level})).With("process", name), nil
}

// logFile appends to a file, and renames it with the suffix ".1" before it would exceed maxSize.
type logFile struct {
	path    string
	maxSize int64

	mutex sync.Mutex
	file  *os.File
	size  int64
}

func openLogFile(path string, maxSize int64) (*logFile, error) {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return nil, err
	}
	log := &logFile{path: path, maxSize: maxSize}
	return log, log.reopen()
}

func (l *logFile) reopen() error {
	file, err := os.OpenFile(l.path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	if l.file != nil {
		l.file.Close()
	}
	l.file = file
	l.size, err = file.Seek(0, io.SeekEnd)
	return err
}

func (l *logFile) Write(line []byte) (int, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.size > 0 && l.size+int64(len(line)) > l.maxSize {
		if err := os.Rename(l.path, l.path+".1"); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return 0, err
		}
		if err := l.reopen(); err != nil {
			return 0, err
		}
	}
	count, err := l.file.Write(line)
	l.size += int64(count)
	return count, err
}

func (l *logFile) Close() error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.file.Close()
}

// writeProfiles replaces NAME.cpu.pprof and NAME.heap.pprof in the log directory, after
// profileDuration or when ctx ends.
func (n *node) writeProfiles(ctx context.Context) {
	var cpu, heap bytes.Buffer
	if err := pprof.StartCPUProfile(&cpu); err != nil {
		n.logger.Warn("cannot start a profile", "error", err)
		return
	}
	ctx, cancel := context.WithTimeout(ctx, profileDuration)
	defer cancel()
	<-ctx.Done()
	pprof.StopCPUProfile()
	prefix := filepath.Join(n.Directory.GetLogDirectory(), n.Name)
	if err := errors.Join(pprof.WriteHeapProfile(&heap),
		atomicfile.Write(prefix+".heap.pprof", heap.Bytes(), 0o600), atomicfile.Write(prefix+".cpu.pprof", cpu.Bytes(), 0o600)); err != nil {
		n.logger.Warn("cannot write the profiles", "error", err)
	}
}
