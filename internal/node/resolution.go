package node

import (
	"time"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/internal/api"
)

// resolutionReadTimeout bounds each read of a resolution check. It is below the SDKs' default request timeout.
const resolutionReadTimeout = 5 * time.Second

// newResolutionChecker implements api.Config.NewResolutionChecker.
func (n *node) newResolutionChecker() api.ResolutionChecker {
	return client.New(client.Config{
		Options:  client.Options{RequestTimeout: resolutionReadTimeout},
		Registry: n.newest.Load(), NewTLSConfig: n.credentials.ClientConfig,
	})
}
