package gateway_test

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/fallowmere/hopgate/app"
	"github.com/fallowmere/hopgate/internal/gateway/gatewaytest"
	"github.com/fallowmere/hopgate/internal/inspect"
	"github.com/fallowmere/hopgate/internal/topology"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

const hashedKeyCount = 3000

// stateHasher is an application whose query hashes all that it can read.
type stateHasher struct{ script }

// stateChange is the input of a call of stateHasher.
type stateChange struct {
	Seed, ReleaseCount                 uint64
	WriteCount, AppendCount, ValueSize int
}

func (stateHasher) OnCall(ctx app.Context, call app.Call) ([]byte, error) {
	change, err := app.DecodeJSON[stateChange](call.Input)
	random := rand.New(rand.NewPCG(change.Seed, 0))
	newValue := func() []byte { return fmt.Append(make([]byte, change.ValueSize), random.Uint64()) }
	for range change.WriteCount {
		if key := fmt.Sprint("key/", random.IntN(hashedKeyCount)); random.IntN(4) == 0 {
			ctx.Delete(key)
		} else {
			ctx.Set(key, newValue())
		}
	}
	for range change.AppendCount {
		ctx.Append(newValue())
	}
	ctx.Release(ctx.Queue().First() + change.ReleaseCount)
	return nil, err
}

func (stateHasher) Query(view app.View, request []byte) (response []byte, err error) {
	defer func() { _ = recover() }() // This must not turn an interrupted query into an answer.
	hash, queue := sha256.New(), view.Queue()
	view.Scan("key/", "key/1", func(key string, value []byte) bool {
		fmt.Fprintf(hash, "%s %s %s", key, view.Get(key+"0"), value)
		return true
	})
	for index := queue.First() - 1; index <= queue.Next() && string(request) != "keys"; index++ {
		fmt.Fprintf(hash, "%d %s", index, queue.Read(index))
	}
	fmt.Fprint(hash, view.Time(), view.Ledger(), view.Ledgers(), queue.Size())
	return hash.Sum(nil), nil
}

type stateHasher2 struct{ stateHasher }

func (stateHasher2) GetVersion() app.Version {
	copyPair := func(key string, value []byte, set func(string, []byte)) error {
		set(key, value)
		return nil
	}
	return app.Version{Number: 2, Previous: stateHasher{}, Migrate: copyPair}
}

func newQueryFixture(t *testing.T) *fixture {
	t.Parallel()
	parsed, err := topology.Parse([]byte("ledgers: [{name: alpha, replicas: 4}]"))
	if err != nil {
		t.Fatal(err)
	}
	applications := []app.Application{stateHasher2{}}
	network := gatewaytest.NewFromConfig(t, gatewaytest.Config{
		Topology: parsed, Applications: applications, ShadowApplications: applications,
		Versions: map[string]uint32{"script": 1},
	})
	f := &fixture{Network: network, t: t, alpha: network.GetLedger("alpha")}
	f.changeState(stateChange{WriteCount: hashedKeyCount, AppendCount: 2000, ValueSize: 200})
	return f
}

func (f *fixture) changeState(change stateChange) {
	expectCode(f.t, f.alpha.Execute(&ir.Call{Application: "script", Input: app.EncodeJSON(change)})[0].Err, "")
}

func (f *fixture) hashState(request string) string {
	response, err := f.alpha.QueryApplication("script", []byte(request))
	expectCode(f.t, err, "")
	return string(response)
}

// runQueryInSteps calls onSuspend after each step but the last.
func (f *fixture) runQueryInSteps(request string, onSuspend func(stepCount int)) inspect.QueryResult {
	query, err := f.alpha.OpenQuery("script", []byte(request))
	expectCode(f.t, err, "")
	defer query.Close()
	for stepCount := 1; ; stepCount++ {
		if result, isDone := query.RunStep(); isDone {
			expectEqual(f.t, "whether the query was suspended", stepCount > 1, true)
			return result
		}
		onSuspend(stepCount)
	}
}

func TestSuspendedQuerySeesTheStateOfItsFirstStep(t *testing.T) {
	f := newQueryFixture(t)
	for range 10 {
		expected := f.hashState("")
		result := f.runQueryInSteps("", func(int) {
			f.changeState(stateChange{
				Seed: f.Random.Uint64(), WriteCount: 500, AppendCount: 300, ReleaseCount: 300, ValueSize: 200,
			})
			expectEqual(t, "whether a later query sees the change", f.hashState("") != expected, true)
		})
		expectCode(t, result.Err, "")
		expectEqual(t, "whether the hash is that of the first step", string(result.Response) == expected, true)
	}
}

func TestSuspendedQueryRestartsAfterAMigration(t *testing.T) {
	f := newQueryFixture(t)
	result := f.runQueryInSteps("", func(stepCount int) {
		if stepCount == 1 {
			record := *f.Registry.GetApplication("script")
			record.Version = 2
			f.Revise(registry.Records{Applications: []registry.Application{record}})
			f.Run(ir.Minute)
			expectEqual(t, "the version", f.alpha.GetOverview(f.Now).Applications[0].Version, 2)
		}
	})
	expectEqual(t, "whether the hash is that of the new state", string(result.Response) == f.hashState(""), true)
}

func TestSuspendedQueryRetainsABoundedState(t *testing.T) {
	for name, test := range map[string]struct {
		before, during stateChange
		request        string
		expected       ir.Code
	}{
		"overwritten keys": {stateChange{WriteCount: 14}, stateChange{WriteCount: 14}, "", ir.CodeOverloaded},
		"released records": {stateChange{AppendCount: 3}, stateChange{ReleaseCount: 3000}, "", ir.CodeOverloaded},
		"unread records":   {stateChange{AppendCount: 3}, stateChange{ReleaseCount: 3000}, "keys", ""},
	} {
		t.Run(name, func(t *testing.T) {
			f := newQueryFixture(t)
			repeatChange := func(change stateChange) {
				for change.Seed = range uint64(8) {
					f.changeState(change)
					f.Run(5 * ir.Second) // refills the client's share of the ledger's work
				}
			}
			test.before.ValueSize = 1 << 20
			repeatChange(test.before)
			result := f.runQueryInSteps(test.request, func(stepCount int) {
				if stepCount == 1 {
					repeatChange(test.during)
				}
			})
			expectCode(t, result.Err, test.expected)
		})
	}
}
