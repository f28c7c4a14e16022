// Package actor is the interface between a process's logic and the outside world.
//
// Replicas and agents are single-threaded event handlers that reach clocks, sockets and threads
// only through an Environment, so the same code runs on real sockets and in the seeded simulator.
// Actor code starts no goroutine and never lets map iteration order decide what it sends.
package actor

import (
	"log/slog"
	"math/rand/v2"
	"time"
)

// Actor is the logic of one process. Its methods, timer callbacks and completion callbacks never
// run concurrently with each other.
type Actor interface {
	// Start is called once, before any other event.
	Start()
	// Receive handles a frame from the process named from, whose identity the transport has
	// authenticated. The actor owns frame.
	Receive(from string, frame []byte)
	// Disconnect is a hint that the connection to peer broke or could not be made. It allows a
	// quick failover; correctness must not depend on it.
	Disconnect(peer string)
}

// Timer is a pending callback.
type Timer interface {
	// Stop cancels the callback. After Stop returns, the callback does not run.
	Stop()
}

// Environment is an actor's access to the outside world. Only the actor's own events call it.
type Environment interface {
	// Name returns the process's name.
	Name() string
	// Now returns the wall clock, which may be wrong and may jump.
	Now() time.Time
	// Elapsed returns the monotonic time since the process started.
	Elapsed() time.Duration
	// Send queues frame for the process named to and never blocks. Frames may be lost; those
	// that arrive are normally in order. The caller must not modify frame afterwards.
	Send(to string, frame []byte)
	// SendParts is Send of head followed by tail, without a copy. Frames to several processes may share a tail.
	SendParts(to string, head, tail []byte)
	// ReleaseConnection closes the connection to peer, if any, without a Disconnect hint. The next
	// frame from either side opens a new one.
	ReleaseConnection(peer string)
	// ResetConnection discards the frames for peer that have not left yet, and breaks the connection, if any.
	// Only peer gets a Disconnect hint.
	ResetConnection(peer string)
	// After runs callback as an event once delay has elapsed.
	After(delay time.Duration, callback func()) Timer
	// Offload runs work concurrently with the actor, then done as an event.
	Offload(work, done func())
	// GetLoad returns the CPU use of about the last second, or of up to 5 s after a pause in the calls.
	// It makes no system call.
	GetLoad() Load
	// Random returns the process's random source. It is not for keys.
	Random() *rand.Rand
	// Logger returns the process's structured logger.
	Logger() *slog.Logger
	// Fail stops the process because of err. No further event is delivered and no further frame
	// is sent.
	Fail(err error)
}

// MaxFrameSize is the largest frame that a transport carries.
const MaxFrameSize = 16 << 20
