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
	saved, err := directory.LoadRegistry()
	if err != nil {
		return nil, err
	}
	for _, process := range saved.Records().Processes {
		if state, _ := directory.GetProcessState(process.Name); state.PID != 0 {
			return saved, nil
		}
	}
	probe, err := newProber(directory, saved)
	if err != nil {
		return nil, err
	}
	connection := client.New(client.Config{Registry: saved, NewTLSConfig: probe.credentials.ClientConfig})
	defer connection.Close()
	return connection.RefreshRegistry(ctx), nil
}
