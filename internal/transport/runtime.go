// Package transport runs an actor on real clocks, threads and mutual TLS connections.
//
// There is no queue between a socket and the actor. Events run under one mutex on the goroutine
// that produced them, and that goroutine then writes what they sent, once per peer and without
// blocking. A busy actor therefore stops reading, and TCP slows its peers down.
package transport

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fallowmere/hopgate/internal/actor"
	"github.com/fallowmere/hopgate/internal/keys"
	"github.com/fallowmere/hopgate/internal/loadmeter"
	"github.com/fallowmere/hopgate/internal/monotonic"
	"github.com/fallowmere/hopgate/ir"
)

const (
	defaultIdleTimeout = 5 * time.Minute
	postQueueSize      = 4096
)

// Config describes one process.
type Config struct {
	// Name must equal the name in Credentials. Only one process of a name may run at a time.
	Name string
	// ListenAddress is "host:port". If it is empty, peers can only reply on connections that this
	// process has dialled.
	ListenAddress string
	// Credentials must be of keys.KindProcess.
	Credentials *keys.Credentials
	// Resolve reports whether name is a peer, and its address, which is empty for a dial-only
	// peer. It is called for each new connection, from any goroutine.
	Resolve func(name string) (address string, ok bool)
	// GetGeneration returns the lowest valid certificate generation of the peer called name. It is
	// called from any goroutine, also before each read and write, so it must be fast. Nil is always 0.
	GetGeneration func(name string) uint32
	// ServeClient, if set, gets each connection with a client's certificate, on a goroutine of its own. ctx ends
	// with the runtime. runEvent runs a callback as an event and waits for it, or skips it after that end.
	ServeClient func(ctx context.Context, client keys.Identity, stream net.Conn, runEvent func(func()))
	// ServeStatus, if set, gets each connection that negotiates the ALPN protocol StatusProtocol, on a goroutine of
	// its own. Such a connection does not replace that of the process whose certificate it has.
	ServeStatus    func(caller keys.Identity, stream net.Conn, runEvent func(func()))
	StatusProtocol string
	// OnPartialFrame, if set, runs as an event now and then while a large frame from a peer arrives slowly.
	OnPartialFrame func(from string)
	// CoalescesWrites delays the frames that an event sends until the other connections with input have had their
	// events, so that a process that falls behind makes fewer and larger writes. It suits an actor with only short
	// events and no offloaded work. Any other actor's frames would wait for those (journal/decisions/runtime-port.md).
	CoalescesWrites bool
	// LoadMeter gets the duration of each event, and answers Environment.GetLoad. The caller runs its measurements.
	// It is optional.
	LoadMeter *loadmeter.Meter
	// Logger defaults to slog.Default.
	Logger *slog.Logger
	// IdleTimeout is the least time without frames after which a connection is closed, with no
	// Disconnect hint. The default is 5 minutes.
	IdleTimeout time.Duration
}

func (c *Config) validate() error {
	if c.Credentials == nil || c.Resolve == nil || c.IdleTimeout < 0 {
		return ir.Errorf(ir.CodeInvalidArgument, "transport of %q needs Credentials, Resolve and a non-negative IdleTimeout", c.Name)
	}
	if identity := c.Credentials.Identity(); identity.Name != c.Name || identity.Kind != keys.KindProcess {
		return ir.Errorf(ir.CodeUnauthorized, "certificate is for %s %q, expected process %q", identity.Kind, identity.Name, c.Name)
	}
	return nil
}

// checkRevocation fails if the certificate of peer is revoked.
func (c *Config) checkRevocation(peer keys.Identity) error {
	if c.GetGeneration == nil {
		return nil
	}
	if err := peer.CheckGeneration(c.GetGeneration(peer.Name)); err != nil {
		return err
	}
	return nil
}

// Runtime is a running actor. Its exported methods are safe for concurrent use.
type Runtime struct {
	config      Config
	listener    net.Listener
	clock       *monotonic.Clock
	incarnation uint64
	context     context.Context
	cancel      context.CancelFunc
	goroutines  sync.WaitGroup
	posts       chan func()
	jobs        chan func()
	// idleWorkerCount is the number of goroutines that wait for jobs.
	idleWorkerCount atomic.Int32
	runningJobCount atomic.Int32
	failure         atomic.Pointer[error]
	blocked         atomic.Pointer[blockedPeers]
	counters        counters

	// mutex is held during each event and guards the remaining fields, every peer and connection.
	mutex         sync.Mutex
	actor         actor.Actor
	isStopped     bool
	random        *rand.Rand
	timers        timerQueue
	peers         map[string]*peer
	dirtyPeers    []*peer
	writer        *bufio.Writer // assembles TLS records for every connection
	helloSequence uint64
}

// Start listens, creates the actor and returns after its Start method has run.
func Start(config Config, create func(actor.Environment) actor.Actor) (*Runtime, error) {
	if err := config.validate(); err != nil {
		return nil, err
	}
	config.Logger = cmp.Or(config.Logger, slog.Default())
	config.LoadMeter = cmp.Or(config.LoadMeter, &loadmeter.Meter{})
	config.IdleTimeout = cmp.Or(config.IdleTimeout, defaultIdleTimeout)
	alarm, err := newAlarm()
	if err != nil {
		return nil, fmt.Errorf("start the transport of %s: %w", config.Name, err)
	}
	r := &Runtime{
		config: config, clock: monotonic.NewSystemClock(), incarnation: rand.Uint64(),
		posts:  make(chan func(), postQueueSize),
		jobs:   make(chan func()),
		random: rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())),
		timers: timerQueue{alarm: alarm, alarmTime: notArmed},
		peers:  map[string]*peer{},
		writer: bufio.NewWriterSize(nil, maxRecordSize),
	}
	if config.ListenAddress != "" {
		listenConfig := net.ListenConfig{KeepAliveConfig: keepAlive}
		listenConfig.SetMultipathTCP(false) // Multipath sockets lack TCP_USER_TIMEOUT.
		if r.listener, err = listenConfig.Listen(context.Background(), "tcp", config.ListenAddress); err != nil {
			alarm.close()
			return nil, fmt.Errorf("start the transport of %s: %w", config.Name, err)
		}
	}
	r.context, r.cancel = context.WithCancel(context.Background())
	r.runEvent(func() {
		r.goroutines.Go(r.runTimers)
		r.goroutines.Go(r.runPosts)
		if r.listener != nil {
			r.goroutines.Go(r.acceptConnections)
			r.addTimer(config.IdleTimeout, r.closeIdleConnections)
		}
		r.actor = create(environment{r})
		if !r.isStopped {
			r.actor.Start()
		}
	})
	if err := r.Err(); err != nil {
		return nil, r.Close()
	}
	return r, nil
}

// Address returns the address on which the runtime listens, or "" if it is dial-only.
func (r *Runtime) Address() string {
	if r.listener == nil {
		return ""
	}
	return r.listener.Addr().String()
}

// Post queues callback to run as an event, in order. It returns false if the runtime has stopped.
// A queued callback is discarded if the runtime stops first, so a caller that waits for a result
// also waits for Done. Post blocks while the queue is full, so events use Environment.After instead.
func (r *Runtime) Post(callback func()) bool {
	if r.context.Err() != nil {
		return false
	}
	select {
	case r.posts <- callback:
		return true
	case <-r.Done():
		return false
	}
}

// Done is closed when the runtime stops, through Close or Environment.Fail.
func (r *Runtime) Done() <-chan struct{} { return r.context.Done() }

// Err returns the error that the actor passed to Environment.Fail, or nil.
func (r *Runtime) Err() error {
	if failure := r.failure.Load(); failure != nil {
		return *failure
	}
	return nil
}

// Close stops the runtime, waits for the running event and all offloaded work, and returns Err.
// It may be called repeatedly, but not from an event.
func (r *Runtime) Close() error {
	r.runEvent(r.stop)
	r.goroutines.Wait()
	return r.Err()
}

func (r *Runtime) stop() {
	r.isStopped = true
	r.cancel()
	if r.listener != nil {
		r.listener.Close()
	}
	for _, remote := range r.peers {
		r.removeConnection(remote)
	}
}

// runEvent runs handle under the mutex and sends its frames, unless the runtime has stopped.
func (r *Runtime) runEvent(handle func()) {
	defer r.endEvent(r.beginEvent())
	if r.isStopped {
		return
	}
	handle()
	if !r.isStopped {
		r.flushPeers()
		r.armAlarm()
	}
}

// beginEvent takes the mutex, and returns the argument of endEvent.
func (r *Runtime) beginEvent() (startTime time.Duration) {
	r.mutex.Lock()
	return r.getElapsed()
}

func (r *Runtime) endEvent(startTime time.Duration) {
	r.config.LoadMeter.AddLoopBusyTime(r.getElapsed() - startTime)
	r.mutex.Unlock()
}

// runInputEvent is runEvent for the frames of a connection.
func (r *Runtime) runInputEvent(handle func()) {
	if !r.config.CoalescesWrites {
		r.runEvent(func() {
			handle()
			r.runImmediateTimers()
		})
		return
	}
	startTime := r.beginEvent()
	if !r.isStopped {
		handle()
	}
	r.endEvent(startTime)
	// The connections that are ready run their events now. The first goroutine to return flushes for all.
	runtime.Gosched()
	r.runEvent(r.runImmediateTimers)
}

// environment implements actor.Environment. Its methods run with the mutex held.
type environment struct{ runtime *Runtime }

func (e environment) Name() string                 { return e.runtime.config.Name }
func (e environment) Now() time.Time               { return time.Now().Round(0) }
func (e environment) Elapsed() time.Duration       { return e.runtime.getElapsed() }
func (e environment) GetLoad() actor.Load          { return e.runtime.config.LoadMeter.GetLoad() }
func (e environment) Random() *rand.Rand           { return e.runtime.random }
func (e environment) Logger() *slog.Logger         { return e.runtime.config.Logger }
func (e environment) Send(to string, frame []byte) { e.SendParts(to, frame, nil) }

func (e environment) SendParts(to string, head, tail []byte) {
	e.runtime.queueFrame(to, outboundFrame{head: head, tail: tail})
}

func (e environment) ReleaseConnection(peer string) { e.runtime.releaseConnection(peer) }

func (e environment) ResetConnection(peer string) { e.runtime.resetConnection(peer) }

func (e environment) After(delay time.Duration, callback func()) actor.Timer {
	return e.runtime.addTimer(delay, callback)
}

func (e environment) Offload(work, done func()) {
	if r := e.runtime; !r.isStopped {
		r.startJob(func() {
			work()
			r.runEvent(done)
		})
	}
}

func (e environment) Fail(err error) {
	if r := e.runtime; !r.isStopped {
		r.failure.Store(&err)
		r.stop()
	}
}
