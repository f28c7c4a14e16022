package deploy

import (
	"context"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/internal/netdir"
	"github.com/fallowmere/hopgate/registry"
)

// LoadNewestRegistry returns the registry after the revisions of directory and of the ledgers that answer. It
// asks none if a process runs from directory, because processes save every revision there.
func LoadNewestRegistry(ctx context.Context, directory netdir.Directory) (*registry.Registry, error) {
	return LoadRegistryForList(ctx, directory, func(string, ...any) {})
}

// LoadRegistryForList is LoadNewestRegistry, and calls logf with a warning if it asks the ledgers and none answers.
func LoadRegistryForList(
	ctx context.Context, directory netdir.Directory, logf func(format string, arguments ...any),
) (*registry.Registry, error) {
	saved, err := directory.LoadRegistry()
	if err != nil {
		return nil, err
	}
	for _, process := range saved.Records().Processes {
		if state, _ := directory.GetProcessState(process.Name); state.PID != 0 {
			return saved, nil
		}
	}
	return fetchRegistry(ctx, directory, saved, logf)
}

// FetchNewestRegistry is LoadNewestRegistry for a revision that may be too recent to have reached the directory's processes.
func FetchNewestRegistry(ctx context.Context, directory netdir.Directory) (*registry.Registry, error) {
	saved, err := directory.LoadRegistry()
	if err != nil {
		return nil, err
	}
	return fetchRegistry(ctx, directory, saved, func(string, ...any) {})
}

// fetchRegistry returns saved after the revisions of the sequencer and of other ledgers that answer.
func fetchRegistry(
	ctx context.Context, directory netdir.Directory, saved *registry.Registry, logf func(format string, arguments ...any),
) (*registry.Registry, error) {
	residency, err := directory.LoadResidency(saved)
	if err != nil {
		return nil, err
	}
	// A directory without credentials cannot ask, and a network that has not been deployed cannot answer.
	probe, _ := newProber(directory, saved)
	if probe != nil && (!directory.IsOperator() || residency.IsAnyHostDeployed()) {
		connection := client.New(client.Config{Registry: saved, NewTLSConfig: probe.credentials.ClientConfig})
		defer connection.Close()
		newest, isConfirmed := connection.ConfirmRegistry(ctx, saved.GetSequencer().ID)
		if !isConfirmed {
			logf("warning: no ledger has answered, so the list lacks any change after revision %d", newest.Revision())
		}
		return newest, nil
	}
	return saved, nil
}
