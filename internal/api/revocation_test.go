package api

import (
	"context"
	"net/http"
	"testing"

	"connectrpc.com/connect"

	"github.com/fallowmere/hopgate/internal/keys"
	hopgatev1 "github.com/fallowmere/hopgate/proto/hopgate/v1"
	"github.com/fallowmere/hopgate/registry"
)

func TestReplicaWithoutTheRevocationServesNoReadToARevokedProcess(t *testing.T) {
	f := newReadFixture(t)
	record := *f.network.Registry.GetProcess("A-r1")
	record.Generation++
	f.replica.catchUp = func() { f.network.Revise(registry.Records{Processes: []registry.Process{record}}) }
	identity := keys.Identity{Kind: keys.KindProcess, Name: record.Name}
	c := f.newCaller(identity, procedure{role: registry.ClientReader}, &http.Request{})
	ctx := context.WithValue(t.Context(), callerKey{}, c)
	f.replica.barrierErr = errTimeout // The replica is cut off at first.
	for _, expected := range []connect.Code{connect.CodeUnavailable, connect.CodePermissionDenied} {
		_, err := f.ReadInbox(ctx, connect.NewRequest(&hopgatev1.ReadInboxRequest{}))
		if connect.CodeOf(err) != expected {
			t.Errorf("the error is %v, expected %v", err, expected)
		}
		f.replica.barrierErr = nil
	}
}
