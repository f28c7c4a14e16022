// Command version1edited is hopgate with a counter application that was changed without a new version.
package main

import (
	"github.com/fallowmere/hopgate"
	"github.com/fallowmere/hopgate/app"
	"github.com/fallowmere/hopgate/test/e2e/applications/countertest"
)

type editedVersion1 struct{ countertest.Version1 }

// OnCall increments a second counter.
func (e editedVersion1) OnCall(ctx app.Context, call app.Call) ([]byte, error) {
	ctx.Set("edited", []byte("1"))
	return e.Version1.OnCall(ctx, call)
}

func main() { hopgate.Main(editedVersion1{}) }
