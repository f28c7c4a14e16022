package archive

import (
	"context"
	"slices"
	"time"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/internal/netdir"
	"github.com/fallowmere/hopgate/internal/timeutil"
	"github.com/fallowmere/hopgate/ir"
)

// rotationTimeout is how long a refused archiver waits for new keys, which a rotation writes after its commit.
const rotationTimeout = 10 * time.Second

// RunAsClient is Run with an Options.Client for secrets, which were loaded from directory. With Follow, it
// continues with the keys that replace them there.
func (a *Archive) RunAsClient(
	ctx context.Context, directory netdir.Directory, secrets *netdir.Client, options Options,
) (results []*Result, err error) {
	for secrets != nil {
		generation := secrets.Credentials.Identity().Generation
		if options.Client, err = client.Open(string(directory), client.Options{Name: secrets.Name}); err != nil {
			break
		}
		earlier := results
		results, err = a.Run(ctx, options)
		options.Client.Close()
		addEarlierResults(results, earlier)
		code := ir.GetCode(err)
		if !options.Follow || code != ir.CodeUnauthorized && code != ir.CodeInvalidSignature {
			break
		}
		if secrets = waitForRotation(ctx, directory, secrets.Name, generation); secrets != nil {
			options.Logf("Continuing with the new keys of client %s.", secrets.Name)
		}
	}
	return results, err
}

// waitForRotation returns the secrets of the client called name once they are newer than generation, or nil after
// rotationTimeout.
func waitForRotation(ctx context.Context, directory netdir.Directory, name string, generation uint32) *netdir.Client {
	ctx, cancel := context.WithTimeout(ctx, rotationTimeout)
	defer cancel()
	for timeutil.Sleep(ctx, retryInterval) {
		secrets, err := directory.LoadClient(name)
		if err == nil && secrets.Credentials.Identity().Generation > generation {
			return secrets
		}
	}
	return nil
}

// addEarlierResults adds the results of an earlier run to results. Both are in the registry's order.
func addEarlierResults(results, earlier []*Result) {
	for index, result := range results[:min(len(results), len(earlier))] {
		result.RecordCount += earlier[index].RecordCount
		result.MessageCount += earlier[index].MessageCount
		result.Gaps = slices.Concat(earlier[index].Gaps, result.Gaps)
	}
}
