package probe

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"io"
	"time"

	"github.com/fallowmere/hopgate/internal/keys"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

const (
	// StatusProtocol is the ALPN protocol in which the holder of any valid certificate sends one StatusRequest to a
	// transport port, and receives one Status. Both are JSON.
	StatusProtocol = "hopgate-status/1"
	// MaxStatusSize bounds both encodings.
	MaxStatusSize = 2 * ir.MaxRevisionSize
	// RestartLeaseDuration is the time for which one request keeps its caller in Status.RestartingPeers.
	RestartLeaseDuration = 5 * time.Second

	statusTimeout = 2 * time.Second
)

// ErrStatusUnsupported says that a process runs a release from before rules version 3.
var ErrStatusUnsupported = errors.New("the process does not implement " + StatusProtocol)

// StatusRequest asks for a Status.
type StatusRequest struct {
	// RequestedNumber, unless 0, is the number of Status.RequestedRevision.
	RequestedNumber uint64 `json:"requested_number,omitempty"`
	// OfferedRevision is a signed revision, which an agent installs if it is valid as its next one.
	OfferedRevision []byte `json:"offered_revision,omitempty"`
	// IsRestarting, unless nil, adds the calling process to Status.RestartingPeers or removes it.
	IsRestarting *bool `json:"restarting,omitempty"`
	// IsDrained, unless nil, sets Status.IsDrained if the caller is the operator or a process of the same host.
	IsDrained *bool `json:"drained,omitempty"`
}

// Status is what any process reports to another host, without contacting its peers.
type Status struct {
	// Revision is the number of the process's newest revision.
	Revision uint64 `json:"revision"`
	// RequestedRevision is a signed revision, or nil if the process lacks it.
	RequestedRevision []byte `json:"requested_revision,omitempty"`
	// SigningKeys is Report.SigningKeys.
	SigningKeys []ir.PublicKey `json:"signing_keys"`
	// IsRestartPending is netdir.Directory.IsRestartPending.
	IsRestartPending bool `json:"restart_pending,omitempty"`
	// IsDrained is set from `hopgate host drain` until `hopgate host resume` or the end of the process.
	IsDrained bool `json:"drained,omitempty"`
	// RestartingPeers names the processes that a rolling restart may have stopped.
	RestartingPeers []string `json:"restarting_peers,omitempty"`
	// RulesVersion is the newest that the process's binary implements, or 0 if that is below 4.
	RulesVersion uint32 `json:"rules_version,omitempty"`
}

// FetchStatus sends request to process.
func FetchStatus(
	ctx context.Context, credentials *keys.Credentials, process *registry.Process, request StatusRequest,
) (status Status, err error) {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	dialer := tls.Dialer{Config: credentials.ClientConfig(process.Name)}
	dialer.Config.NextProtos = []string{StatusProtocol}
	stream, err := dialer.DialContext(ctx, "tcp", process.Address)
	if err != nil {
		return status, err
	}
	defer stream.Close()
	defer context.AfterFunc(ctx, func() { _ = stream.SetDeadline(time.Now()) })() // It fails only after Close.
	if stream.(*tls.Conn).ConnectionState().NegotiatedProtocol != StatusProtocol {
		return status, ErrStatusUnsupported
	}
	if request.OfferedRevision != nil {
		if err := CheckServerGeneration(stream.(*tls.Conn), process); err != nil {
			return status, err
		}
	}
	if err = json.NewEncoder(stream).Encode(request); err == nil {
		err = json.NewDecoder(io.LimitReader(stream, MaxStatusSize)).Decode(&status)
	}
	return status, err
}

// CheckServerGeneration fails if the record process revokes the certificate of the server of connection.
func CheckServerGeneration(connection *tls.Conn, process *registry.Process) error {
	identity, err := keys.GetPeerIdentity(connection.ConnectionState())
	if err != nil {
		return err
	}
	if err := identity.CheckGeneration(process.Generation); err != nil {
		return err
	}
	return nil
}
