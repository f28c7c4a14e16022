package deploy

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"net"
	"net/http"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/fallowmere/hopgate/internal/keys"
	"github.com/fallowmere/hopgate/internal/netdir"
	"github.com/fallowmere/hopgate/internal/probe"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

const (
	// sufficientValidity is longer than any command probes.
	sufficientValidity = time.Hour

	probeTimeout    = 2 * time.Second
	pollInterval    = 50 * time.Millisecond
	maxResponseSize = 4096
)

// responseError is an HTTP response with another status than 200.
type responseError struct {
	statusCode int
	text       string
}

func (e *responseError) Error() string { return e.text }

// prober asks replicas for their state.
type prober struct{ credentials *keys.Credentials }

// newProber uses any valid credentials in directory, since a bundle has only those of one host or one
// client, and one expired or revoked certificate must not keep the other processes from being probed.
func newProber(directory netdir.Directory, current *registry.Registry) (*prober, error) {
	var best, revoked *keys.Credentials
	var lastErr error = ir.Errorf(ir.CodeUnauthorized,
		"%s has no credentials; get some with `hopgate bundle`", directory)
	for credentials, err := range loadAllCredentials(directory) {
		switch {
		case err != nil:
			lastErr = err
		case isRevoked(current, credentials.Identity()):
			revoked = credentials
		case time.Until(credentials.GetExpiry()) > sufficientValidity:
			return &prober{credentials}, nil
		case best == nil || credentials.GetExpiry().After(best.GetExpiry()):
			best = credentials
		}
	}
	if best = cmp.Or(best, revoked); best == nil {
		return nil, lastErr
	}
	return &prober{best}, nil
}

func isRevoked(current *registry.Registry, identity keys.Identity) bool {
	if record := current.GetClient(identity.Name); record != nil && identity.Kind == keys.KindClient {
		return record.Revoked || identity.Generation < record.Generation
	}
	return identity.CheckGeneration(current.GetGeneration(identity.Name)) != nil
}

// loadAllCredentials yields the credentials of netdir.OperatorTool, of directory's processes, and of its clients.
func loadAllCredentials(directory netdir.Directory) iter.Seq2[*keys.Credentials, error] {
	return func(yield func(*keys.Credentials, error) bool) {
		if directory.HasProcessKeys(netdir.OperatorTool) &&
			!yield(directory.LoadProcessCredentials(netdir.OperatorTool)) {
			return
		}
		processes, _ := os.ReadDir(directory.GetProcessDirectory(""))
		for _, entry := range processes {
			if !yield(directory.LoadProcessCredentials(entry.Name())) {
				return
			}
		}
		clients, _ := os.ReadDir(directory.GetClientDirectory(""))
		for _, entry := range clients {
			var credentials *keys.Credentials
			client, err := directory.LoadClient(entry.Name())
			if err == nil {
				credentials = client.Credentials
			}
			if !yield(credentials, err) {
				return
			}
		}
	}
}

func (p *prober) sendRequest(
	ctx context.Context, method string, replica *registry.Process, path string,
) ([]byte, error) {
	return p.sendBody(ctx, method, replica, path, nil)
}

func (p *prober) sendBody(
	ctx context.Context, method string, replica *registry.Process, path string, requestBody []byte,
) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	return p.sendWithoutTimeout(ctx, method, replica, path, requestBody)
}

func (p *prober) sendWithoutTimeout(
	ctx context.Context, method string, replica *registry.Process, path string, requestBody []byte,
) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, method, "https://"+replica.APIAddress+path, bytes.NewReader(requestBody))
	if err != nil {
		return nil, err
	}
	transport := &http.Transport{
		TLSClientConfig:     p.credentials.ClientConfig(replica.Name),
		TLSHandshakeTimeout: probeTimeout,
		DisableKeepAlives:   true,
	}
	response, err := transport.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(io.LimitReader(response.Body, maxResponseSize))
	if err == nil && response.StatusCode != http.StatusOK {
		err = &responseError{response.StatusCode, fmt.Sprintf("%s: %s", response.Status, bytes.TrimSpace(body))}
	}
	return body, err
}

// checkHealth fails unless a replica can serve a linearizable read, or an agent completes a handshake.
func (p *prober) checkHealth(ctx context.Context, process *registry.Process) error {
	if process.Role == registry.RoleReplica {
		body, err := p.sendRequest(ctx, http.MethodGet, process, "/healthz")
		var health struct{ Error ir.Error }
		if json.Unmarshal(body, &health) == nil && health.Error.Code == ir.CodeRolledBack {
			return nil // The replica is ready for the revision that restores its ledger.
		}
		return err
	}
	// The kernel accepts connections for a paused process too. Without a certificate the probe cannot displace
	// the connection of the process whose credentials it has.
	config := p.credentials.ClientConfig(process.Name)
	config.GetClientCertificate = nil
	dialer := tls.Dialer{NetDialer: &net.Dialer{Timeout: probeTimeout}, Config: config}
	connection, err := dialer.DialContext(ctx, "tcp", process.Address)
	if err != nil {
		return err
	}
	defer connection.Close()
	return probe.CheckServerGeneration(connection.(*tls.Conn), process)
}

// isAnswering reports whether process itself completes a handshake at its address. Another program may listen there.
func (p *prober) isAnswering(ctx context.Context, process *registry.Process) bool {
	_, err := probe.FetchStatus(ctx, p.credentials, process, probe.StatusRequest{})
	return err == nil || errors.Is(err, probe.ErrStatusUnsupported)
}

// checkReady fails unless process is healthy and can sign. status and statusErr are from probe.FetchStatus.
func (p *prober) checkReady(
	ctx context.Context, current *registry.Registry, process *registry.Process, status probe.Status, statusErr error,
) error {
	switch {
	case errors.Is(statusErr, probe.ErrStatusUnsupported):
	case statusErr != nil:
		return statusErr
	case netdir.LacksActiveKey(current, process.Name, status.SigningKeys):
		return errKeyMissing
	}
	return p.checkHealth(ctx, process)
}

// CheckListening fails unless the address of process accepts connections.
func CheckListening(ctx context.Context, process *registry.Process) error {
	connection, err := (&net.Dialer{Timeout: probeTimeout}).DialContext(ctx, "tcp", process.Address)
	if err != nil {
		return err
	}
	return connection.Close()
}

func (p *prober) getStatus(ctx context.Context, replica *registry.Process) (status netdir.ReplicaStatus, err error) {
	body, err := p.sendRequest(ctx, http.MethodGet, replica, netdir.StatusPath)
	if err == nil {
		err = json.Unmarshal(body, &status)
	}
	return status, err
}

// ListReplicaStatuses returns the statuses of those replicas of ledger that answer in time.
func ListReplicaStatuses(ctx context.Context, credentials *keys.Credentials, current *registry.Registry, ledger ir.LedgerID) (statuses []netdir.ReplicaStatus) {
	var mutex sync.Mutex
	var group sync.WaitGroup
	for _, member := range current.GetValidators(ledger).Members {
		group.Go(func() {
			if status, err := (&prober{credentials}).getStatus(ctx, current.GetProcess(member)); err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				statuses = append(statuses, status)
			}
		})
	}
	group.Wait()
	return statuses
}

// ListHealthyReplicas returns the names of the replicas of ledger that can serve a linearizable read, and so
// are current and in contact with a leader.
func ListHealthyReplicas(
	ctx context.Context, credentials *keys.Credentials, current *registry.Registry, ledger ir.LedgerID,
) []string {
	return listHealthy(ctx, &prober{credentials}, current, current.GetValidators(ledger).Members)
}

func listHealthy(ctx context.Context, p *prober, current *registry.Registry, members []string) []string {
	names := slices.Clone(members)
	var group sync.WaitGroup
	for index, name := range names {
		group.Go(func() {
			if p.checkHealth(ctx, current.GetProcess(name)) != nil {
				names[index] = ""
			}
		})
	}
	group.Wait()
	return slices.DeleteFunc(names, func(name string) bool { return name == "" })
}

// retrySlowProbe repeats request up to twice while it fails although process accepts connections, as on a busy machine.
func retrySlowProbe[T any](ctx context.Context, process *registry.Process, request func() (T, error)) (T, error) {
	const maxAttemptCount = 3
	for attemptCount := 1; ; attemptCount++ {
		result, err := request()
		if err == nil || attemptCount == maxAttemptCount || CheckListening(ctx, process) != nil {
			return result, err
		}
	}
}
