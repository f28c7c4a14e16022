package probe

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"time"

	"github.com/fallowmere/hopgate/internal/keys"
)

const maxReportSize = 4 << 20

// Result is how far a probe got. Report is zero if Err is set.
type Result struct {
	Report
	Err error
	// IsConnected is set if the address accepted the TCP connection, which the kernel does for a paused process too.
	IsConnected bool
	// CertificateExpiry is that of the presented certificate, valid or not, or zero.
	CertificateExpiry time.Time
	// Identity is the subject of that certificate if it is valid, or zero.
	Identity keys.Identity
	// StartedAt and EndedAt are the caller's clock.
	StartedAt, EndedAt time.Time
}

// GetClockOffset returns the least amount by which the process's wall clock is ahead of the caller's (negative:
// behind). Delays in the network or the scheduler can only bring it closer to 0.
func (r *Result) GetClockOffset() time.Duration {
	return max(r.SentAt.Sub(r.EndedAt), 0) + min(r.ReceivedAt.Sub(r.StartedAt), 0)
}

// GetLatency returns how long the probe took besides the process's wait for its peers.
func (r *Result) GetLatency() time.Duration {
	return r.EndedAt.Sub(r.StartedAt) - r.SentAt.Sub(r.ReceivedAt)
}

// Fetch probes the process at the transport address. config has a client's certificate and a VerifyConnection.
func Fetch(ctx context.Context, address string, config *tls.Config) *Result {
	result := &Result{StartedAt: time.Now()}
	if result.Err = result.readReport(ctx, address, config); result.Err != nil {
		result.Report = Report{}
	}
	result.EndedAt = time.Now()
	return result
}

func (r *Result) readReport(ctx context.Context, address string, config *tls.Config) error {
	socket, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return err
	}
	defer socket.Close()
	defer context.AfterFunc(ctx, func() { _ = socket.SetDeadline(time.Now()) })() // It fails only after Close.
	r.IsConnected = true
	recording := config.Clone()
	recording.VerifyConnection = func(state tls.ConnectionState) error {
		r.CertificateExpiry = state.PeerCertificates[0].NotAfter
		err := config.VerifyConnection(state)
		if err == nil {
			r.Identity, err = keys.GetPeerIdentity(state)
		}
		return err
	}
	decoder := json.NewDecoder(io.LimitReader(tls.Client(socket, recording), maxReportSize))
	if err := decoder.Decode(&r.Report); err != nil {
		return err
	}
	if r.Version != Version {
		return fmt.Errorf("the report has version %d, expected %d; use the network's binary", r.Version, Version)
	}
	return nil
}
