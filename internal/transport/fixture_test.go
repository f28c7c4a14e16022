package transport

import (
	"log/slog"
	"sync"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/internal/actor"
	"github.com/fallowmere/hopgate/internal/keys"
)

const (
	testTimeout     = 30 * time.Second
	loopbackAddress = "127.0.0.1:0"
)

func requireSuccess(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func waitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(testTimeout); !condition(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout while waiting until %s", description)
		}
	}
}

func receiveValue[T any](t testing.TB, values <-chan T) (value T) {
	t.Helper()
	select {
	case value = <-values:
	case <-time.After(testTimeout):
		t.Fatal("timeout while waiting for a value")
	}
	return value
}

// testNetwork is an authority and a table of addresses.
type testNetwork struct {
	t           testing.TB
	authority   *keys.Authority
	addresses   sync.Map
	generations sync.Map // name to its lowest valid generation, with which new certificates are issued
	idleTimeout time.Duration
	// coalescesWrites applies to the processes that start from now on.
	coalescesWrites bool
}

func newTestNetwork(t testing.TB) *testNetwork {
	authority, err := keys.NewAuthority()
	requireSuccess(t, err)
	return &testNetwork{t: t, authority: authority}
}

func (n *testNetwork) getGeneration(name string) uint32 {
	value, _ := n.generations.Load(name)
	generation, _ := value.(uint32)
	return generation
}

func (n *testNetwork) issueCredentials(name string, kind keys.Kind) *keys.Credentials {
	credentials, err := n.authority.IssueCredentials(n.t.TempDir(), keys.Identity{Name: name, Kind: kind, Generation: n.getGeneration(name)})
	requireSuccess(n.t, err)
	return credentials
}

func (n *testNetwork) createConfig(name, listenAddress string) Config {
	return Config{
		Name: name, ListenAddress: listenAddress, Credentials: n.issueCredentials(name, keys.KindProcess),
		Logger: slog.New(slog.DiscardHandler), IdleTimeout: n.idleTimeout, GetGeneration: n.getGeneration,
		CoalescesWrites: n.coalescesWrites,
		Resolve: func(name string) (string, bool) {
			value, ok := n.addresses.Load(name)
			address, _ := value.(string)
			return address, ok
		},
	}
}

type receivedFrame struct {
	from  string
	frame []byte
}

// testProcess is an actor that records its events.
type testProcess struct {
	*Runtime
	t           testing.TB
	environment actor.Environment
	frames      chan receivedFrame
	disconnects chan string
	onReceive   func(from string, frame []byte) // replaces the recording of frames
}

func (n *testNetwork) startProcess(name, listenAddress string) *testProcess {
	process := &testProcess{t: n.t, frames: make(chan receivedFrame, 1<<14), disconnects: make(chan string, 1<<10)}
	var err error
	process.Runtime, err = Start(n.createConfig(name, listenAddress), func(environment actor.Environment) actor.Actor {
		process.environment = environment
		return process
	})
	requireSuccess(n.t, err)
	n.t.Cleanup(func() { process.Close() })
	n.addresses.Store(name, process.Address())
	return process
}

func (p *testProcess) Start()                 {}
func (p *testProcess) Disconnect(peer string) { p.disconnects <- peer }

func (p *testProcess) Receive(from string, frame []byte) {
	if p.onReceive != nil {
		p.onReceive(from, frame)
	} else {
		p.frames <- receivedFrame{from, frame}
	}
}

func (p *testProcess) sendText(to, text string) {
	p.runEvent(func() { p.environment.Send(to, []byte(text)) })
}

func (p *testProcess) expectText(from, text string) {
	p.t.Helper()
	if received := receiveValue(p.t, p.frames); received.from != from || string(received.frame) != text {
		p.t.Fatalf("received %.40q from %s, expected %.40q from %s", received.frame, received.from, text, from)
	}
}

func (p *testProcess) expectDisconnect(peer string) {
	p.t.Helper()
	if actual := receiveValue(p.t, p.disconnects); actual != peer {
		p.t.Fatalf("disconnect hint for %s, expected %s", actual, peer)
	}
}

func (p *testProcess) expectNoEvents() {
	p.t.Helper()
	if len(p.frames) > 0 || len(p.disconnects) > 0 {
		p.t.Fatalf("%s has %d frames and %d disconnect hints, expected none", p.config.Name, len(p.frames), len(p.disconnects))
	}
}
