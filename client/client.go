// Package client is Hopgate's Go SDK. It sends messages, follows them to their outcome and reads a
// ledger's final state, and fails over among each ledger's replicas.
//
// Errors carry an ir.Code (see ir.GetCode). An error of a write means that the write had no
// effect, unless it matches ErrUnknownFate. One that matches ErrEarlierWriteUnknown says that only of this
// try of its idempotency key.
package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fallowmere/hopgate/internal/netdir"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
	"github.com/fallowmere/hopgate/signature"
)

// Options configure a Client. The zero value is valid.
type Options struct {
	// Name selects the client's keys in the network directory. The default is its only client, or else "admin".
	Name string
	// FailoverTimeout is how long a replica may be silent before another one is used. The default is 1 s.
	FailoverTimeout time.Duration
	// RequestTimeout bounds a read. It also bounds, plus the ledger's finality delay, how long Send,
	// Call, Cancel and Retry try a ledger that answers nothing. The default is 20 s.
	RequestTimeout time.Duration
	// PreferFollowers starts reads and streams on a follower. That takes their work off the leader, on
	// which message latency depends, and adds a round trip to the leader to each read. Set it for
	// periodic polling; see journal/decisions/reads.md. Responses tell the client who leads.
	PreferFollowers bool
	// ClockReads sends the client's time with each read, and hedges all reads of a status. It saves no
	// Raft round, so it is off; see journal/bugs/clocks/kj13-clock-read-is-stale.md.
	ClockReads bool
}

// Config is what Open reads from a network directory.
type Config struct {
	Options
	// Registry is the registry at any revision. The client fetches later revisions from the ledgers.
	Registry *registry.Registry
	// Key signs transactions as the client called Options.Name.
	Key signature.PrivateKey
	// NewTLSConfig returns the TLS configuration for connections to the replica called processName.
	NewTLSConfig func(processName string) *tls.Config
}

// Client is a connection pool for a whole network. It is safe for concurrent use.
type Client struct {
	config    Config
	registry  atomic.Pointer[registry.Registry]
	createdAt time.Time
	// lifetime ends with Close.
	lifetime context.Context
	cancel   context.CancelFunc

	refreshMutex sync.Mutex
	refreshedAt  time.Time
	catchingUp   atomic.Bool
	// revisionMutex serializes the changes of registry.
	revisionMutex sync.Mutex
	discovery     discovery
	// confirmedUntil is the time.Duration after createdAt until which checkConfirmation passes.
	confirmedUntil atomic.Int64
	clocks         ledgerClocks
	// incarnations maps an ir.LedgerID to its latest incarnationSample.
	incarnations sync.Map
	// keyTimes has the recent results of GetKeyTime, and generatedKeys is true for the unused ones of NewIdempotencyKey.
	keyTimes      generationalCache[keyTime, scope]
	generatedKeys generationalCache[string, bool]

	sent     messageCache[sentMessage]
	verdicts messageCache[returnedVerdict]
	// unknownKeys is true for a key whose write has an unknown fate.
	unknownKeys generationalCache[keyedWrite, bool]
	channels    channelTable
	// resubmissionSlots maps an ir.LedgerID to the chan struct{} that is the semaphore of its resubmissions.
	resubmissionSlots sync.Map
	resends           resendGroups
	pendingSends      pendingSends
	watches           streamWatches
	// reconciliations maps an ir.LedgerID to its last reconciliation.
	reconciliations sync.Map
	// hedges has a delay for each method that a follower can answer without its leader.
	hedges struct{ destinationStatus, proof, arrival, sourceStatus, arrivalList hedgeDelay }

	mutex       sync.Mutex
	endpoints   map[string]*endpoint            // by process name
	preferred   map[ir.LedgerID]*ranking        // which replica to try first
	producers   map[sharedProducerKey]*Producer // shared by the synchronous writes
	keyedLimits map[ir.LedgerID]*keyedLimit
	polls       map[ir.LedgerID]revisionPoll
}

// Open returns a client for the network in directory. It opens connections on first use.
func Open(directory string, options Options) (*Client, error) {
	current, err := netdir.Directory(directory).LoadRegistry()
	if err != nil {
		return nil, err
	}
	secrets, err := netdir.Directory(directory).LoadClient(options.Name)
	if err != nil {
		return nil, err
	}
	options.Name = secrets.Name
	return New(Config{Options: options, Registry: current, Key: secrets.Key, NewTLSConfig: secrets.Credentials.ClientConfig}), nil
}

// Clone returns a client with the keys, options and registry of c, and without its connections and the digests
// and verdicts that it remembers. The caller closes it.
func (c *Client) Clone() *Client {
	config := c.config
	config.Registry = c.Registry()
	return New(config)
}

// New returns a client that needs no network directory.
func New(config Config) *Client {
	config.FailoverTimeout = cmp.Or(config.FailoverTimeout, time.Second)
	config.RequestTimeout = cmp.Or(config.RequestTimeout, 20*time.Second)
	c := &Client{
		config: config, endpoints: map[string]*endpoint{}, polls: map[ir.LedgerID]revisionPoll{},
		preferred: map[ir.LedgerID]*ranking{}, producers: map[sharedProducerKey]*Producer{},
		keyedLimits: map[ir.LedgerID]*keyedLimit{}, createdAt: time.Now(),
	}
	c.lifetime, c.cancel = context.WithCancel(context.Background())
	c.registry.Store(config.Registry)
	return c
}

// Name returns the name under which the client signs.
func (c *Client) Name() string { return c.config.Name }

// Registry returns the newest registry that the client knows.
func (c *Client) Registry() *registry.Registry { return c.registry.Load() }

// Close ends all requests, streams, producers and connections. Unanswered writes fail;
// Producer.Close waits for them.
func (c *Client) Close() {
	c.cancel()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, replica := range c.endpoints {
		replica.closeSockets()
	}
}
