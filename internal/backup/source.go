package backup

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"sync"
	"time"

	"github.com/fallowmere/hopgate/internal/inspect"
	"github.com/fallowmere/hopgate/internal/ledger"
	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/internal/storage"
	"github.com/fallowmere/hopgate/internal/timeutil"
	"github.com/fallowmere/hopgate/ir"
)

const (
	// openTimeout bounds the wait for the read barrier and the state commit.
	openTimeout      = time.Minute
	openPollInterval = 20 * time.Millisecond
	// After each chunk, the source pauses for pauseFactor times the duration of its read, up to maxPause. That duration
	// includes the waits for a core and for the disk, so a busy machine slows the backup.
	chunkSize   = 1 << 20
	pauseFactor = 7
	maxPause    = 2 * time.Second
	// errorTrailer has the cause of a truncated stream, and errorKindTrailer one of the kinds below or nothing.
	errorTrailer, errorKindTrailer = "Hopgate-Error", "Hopgate-Error-Kind"
	kindRevoked, kindCorrupt       = "revoked", "corrupt"
)

// Source streams backups of one replica, without their checksums. It does not authorize its callers.
type Source struct {
	Ledger      ir.LedgerID
	ReplicaName string
	Replica     *ledger.Replica
	// RunEvent runs callback on the replica's actor and waits for it, until ctx ends or the actor stops.
	RunEvent func(ctx context.Context, callback func()) error
	Logger   *slog.Logger

	// running is held during a backup.
	running sync.Mutex
}

// ServeHTTP implements http.Handler.
func (s *Source) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	if !s.running.TryLock() {
		http.Error(response, "it is sending another backup", http.StatusConflict)
		return
	}
	defer s.running.Unlock()
	header, stream, err := s.openStream(request.Context())
	if err != nil {
		http.Error(response, err.Error(), http.StatusServiceUnavailable)
		return
	}
	defer stream.Close()
	response.Header().Set("Content-Type", "application/octet-stream")
	response.Header()["Trailer"] = []string{errorTrailer, errorKindTrailer}
	encoded, err := header.encode()
	if err == nil {
		err = copyWithPauses(request.Context(), response, io.MultiReader(bytes.NewReader(encoded), stream))
	}
	if err == nil {
		return
	}
	s.Logger.Warn("cannot send a backup", "ledger", s.Ledger, "error", err)
	response.Header().Set(errorTrailer, err.Error())
	if errors.Is(err, storage.ErrSnapshotRevoked) {
		response.Header().Set(errorKindTrailer, kindRevoked)
	} else if errors.Is(err, storage.ErrCorrupt) {
		response.Header().Set(errorKindTrailer, kindCorrupt)
	}
	// An actor that has stopped needs no report.
	_ = s.RunEvent(context.WithoutCancel(request.Context()), func() { stream.HandleError(err) })
}

// openStream returns a state with every block that any replica has applied before the call.
func (s *Source) openStream(ctx context.Context) (header Header, stream *ledger.BackupStream, err error) {
	ctx, cancel := context.WithTimeout(ctx, openTimeout)
	defer cancel()
	header = Header{LedgerID: s.Ledger, Replica: s.ReplicaName, TakenAt: time.Now().UTC()}
	minIndex, err := s.confirmIndex(ctx)
	if err != nil {
		return header, nil, err
	}
	for ; ctx.Err() == nil; timeutil.Sleep(ctx, openPollInterval) {
		// An event that ran after the end of ctx would leak the stream.
		if eventErr := s.RunEvent(context.WithoutCancel(ctx), func() {
			if stream, err = s.Replica.OpenBackup(minIndex); stream != nil {
				header.setRegistry(s.Replica.Peek().(inspect.Gateway))
			}
		}); eventErr != nil {
			return Header{}, nil, eventErr
		}
		if stream != nil || err != nil {
			return header, stream, err
		}
	}
	return header, nil, errors.New("it has not committed its state within " + openTimeout.String())
}

func (h *Header) setRegistry(gateway inspect.Gateway) {
	current := gateway.GetRegistry()
	record := current.GetLedger(h.LedgerID)
	h.Network, h.Ledger, h.Incarnation, h.RulesVersion = current.Network(), record.Name, record.Incarnation, record.RulesVersion
	h.Revision, h.RevisionHash = current.Revision(), hashRevision(current, current.Revision())
}

// confirmIndex returns the applied log index after a linearizable read, which fails unless the ledger serves.
func (s *Source) confirmIndex(ctx context.Context) (uint64, error) {
	var index uint64
	refusals := make(chan *ir.Error, 1)
	if err := s.RunEvent(ctx, func() {
		s.Replica.Read(func(machine statemachine.Machine, refusal *ir.Error) {
			if refusal == nil {
				index, refusal = s.Replica.GetBackupIndex(), machine.(inspect.Gateway).CheckRollback()
			}
			refusals <- refusal
		})
	}); err != nil {
		return 0, err
	}
	select {
	case refusal := <-refusals:
		if refusal != nil {
			return 0, refusal
		}
		return index, nil
	case <-ctx.Done():
		return 0, ctx.Err()
	}
}

func copyWithPauses(ctx context.Context, output io.Writer, input io.Reader) error {
	for buffer := make([]byte, chunkSize); ; {
		startedAt := time.Now()
		size, readErr := io.ReadFull(input, buffer)
		pause := min(pauseFactor*time.Since(startedAt), maxPause)
		isComplete := readErr == io.EOF || readErr == io.ErrUnexpectedEOF //nolint:errorlint // A wrapped one is a truncated file.
		if readErr != nil && !isComplete {
			return readErr
		}
		if _, err := output.Write(buffer[:size]); err != nil || isComplete {
			return err
		}
		if !timeutil.Sleep(ctx, pause) {
			return ctx.Err()
		}
	}
}
