package health

import (
	"context"
	"errors"
	"io"
	"syscall"
	"time"

	"github.com/fallowmere/hopgate/internal/probe"
	"github.com/fallowmere/hopgate/internal/timeutil"
	"github.com/fallowmere/hopgate/registry"
)

// reprobeDelay lets a process that is stopping close its port.
const reprobeDelay = 200 * time.Millisecond

// errProbeLimit replaces the io.EOF of a probe if the process accepts the client.
var errProbeLimit = errors.New("it has too many probes of this client in progress")

// fetchReport probes process. A connection ends without a report if the process stops, refuses the client, or has too many
// of its probes. A second probe reveals the first cause, and a status request the last.
func (o *Observer) fetchReport(ctx context.Context, process *registry.Process, revision uint64) *probe.Result {
	fetch := func() *probe.Result {
		ctx, cancel := context.WithTimeout(ctx, probeTimeout)
		defer cancel()
		return probe.Fetch(ctx, process.Address, o.NewTLSConfig(process.Name))
	}
	result := fetch()
	if !isClosedByPeer(result.Err) || !timeutil.Sleep(ctx, reprobeDelay) {
		return result
	}
	if result = fetch(); errors.Is(result.Err, io.EOF) {
		// A revoked client gets no status. An unknown one does, from a process that lacks the client's revision.
		if status, err := probe.FetchStatus(ctx, o.credentials, process, probe.StatusRequest{}); err == nil && status.Revision >= revision {
			result.Err = errProbeLimit
		}
	}
	return result
}

func isClosedByPeer(err error) bool {
	return errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, syscall.ECONNRESET) || errors.Is(err, syscall.EPIPE)
}
