package actortest

import (
	"bytes"
	"fmt"
	"hash/crc32"
	"slices"
	"time"

	"github.com/fallowmere/hopgate/internal/actor"
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// link is the state of one direction between two processes.
type link struct {
	lastArrival time.Duration
	extraDelay  time.Duration
	isBlocked   bool
	// isConnected is set once a frame has been sent, until either end stops or releases the connection.
	isConnected bool
	// isHintPending is set while a Disconnect hint about the receiver is scheduled for the sender.
	isHintPending bool
	// resetCount counts the calls of ResetConnection, each of which ends the frames in flight.
	resetCount int
}

// getLink returns a pointer that is valid until the next call for the same process.
func (p *process) getLink(to *process) *link {
	if missingCount := to.index + 1 - len(p.links); missingCount > 0 {
		p.links = append(p.links, make([]link, missingCount)...)
	}
	return &p.links[to.index]
}

// Block drops the frames from one process to another, including those in flight. The reverse
// direction is not affected.
func (w *World) Block(from, to string) { w.getProcess(from).getLink(w.getProcess(to)).isBlocked = true }

// Unblock reverses Block.
func (w *World) Unblock(from, to string) {
	w.getProcess(from).getLink(w.getProcess(to)).isBlocked = false
}

// Partition blocks both directions between processes on different sides, in addition to existing
// blocks. A process on no side is not affected.
func (w *World) Partition(sides ...[]string) {
	for index, side := range sides {
		for _, other := range sides[:index] {
			w.PartitionOneWay(side, other)
			w.PartitionOneWay(other, side)
		}
	}
}

// PartitionOneWay blocks the frames from each of senders to each of receivers.
func (w *World) PartitionOneWay(senders, receivers []string) {
	for _, from := range senders {
		for _, to := range receivers {
			w.Block(from, to)
		}
	}
}

// Heal removes every block.
func (w *World) Heal() {
	for _, sender := range w.processes {
		for index := range sender.links {
			sender.links[index].isBlocked = false
		}
	}
}

// SetLinkDelay adds delay to the latency of later frames from one process to another.
func (w *World) SetLinkDelay(from, to string, delay time.Duration) {
	w.getProcess(from).getLink(w.getProcess(to)).extraDelay = delay
}

// Send fails the sender of an oversized frame, so that a test cannot overlook it.
func (i *incarnation) SendParts(to string, head, tail []byte) { i.Send(to, slices.Concat(head, tail)) }

func (i *incarnation) Send(to string, frame []byte) {
	if len(frame) > actor.MaxFrameSize {
		i.Fail(fmt.Errorf("frame of %d bytes for %s exceeds the limit of %d", len(frame), to, actor.MaxFrameSize))
	}
	world := i.world
	if i.isStopped || world.Filter != nil && !world.Filter(i.name, to, frame) {
		return
	}
	receiver := world.getProcess(to)
	outbound := i.getLink(receiver)
	if outbound.isBlocked || world.drawOutcome(world.options.LossRate) {
		return
	}
	outbound.isConnected = true
	sent := event{kind: kindFrame, sender: i, peer: receiver, target: receiver.current, frame: frame, resetCount: outbound.resetCount}
	if world.drawOutcome(world.options.ReorderRate) {
		world.schedule(max(world.elapsed, outbound.lastArrival)+world.drawDuration(world.options.ReorderDelay), sent)
	} else {
		world.schedule(world.drawArrival(outbound), sent)
	}
	if world.drawOutcome(world.options.DuplicationRate) {
		world.schedule(world.drawArrival(outbound), sent)
	}
}

func (i *incarnation) ReleaseConnection(peer string) {
	other := i.world.getProcess(peer)
	i.getLink(other).isConnected = false
	other.getLink(i.process).isConnected = false
}

// ResetConnection counts the link's extra delay as the sender's queue, which the hint passes.
func (i *incarnation) ResetConnection(peer string) {
	world, other := i.world, i.world.getProcess(peer)
	if !world.IsConnected(i.name, peer) {
		return
	}
	i.ReleaseConnection(peer)
	outbound := i.getLink(other)
	outbound.resetCount++
	if outbound.lastArrival = world.elapsed + world.drawDuration(world.options.Latency); !outbound.isBlocked {
		world.schedule(outbound.lastArrival, event{kind: kindDisconnect, target: other.current, peer: i.process})
	}
}

// IsConnected reports whether a transport would hold a connection between the two processes.
func (w *World) IsConnected(name, peer string) bool {
	named, other := w.getProcess(name), w.getProcess(peer)
	return w.IsRunning(name) && w.IsRunning(peer) && (named.getLink(other).isConnected || other.getLink(named).isConnected)
}

// drawArrival returns an arrival time that keeps the order of the link.
func (w *World) drawArrival(used *link) time.Duration {
	used.lastArrival = max(used.lastArrival, w.elapsed+w.drawDuration(w.options.Latency)+used.extraDelay)
	return used.lastArrival
}

func (w *World) deliverFrame(current *event) {
	sender, target := current.sender, current.target
	switch {
	case sender.getLink(current.peer).isBlocked || sender.getLink(current.peer).resetCount != current.resetCount:
	case target == nil || target.isStopped:
		w.scheduleHint(sender, current.peer)
	default:
		w.traceEvent(current, uint64(sender.index)<<32|uint64(crc32.Checksum(current.frame, checksumTable)))
		target.actor.Receive(sender.name, bytes.Clone(current.frame))
	}
}

// scheduleHint tells target that subject is down, after the frames that subject has sent.
func (w *World) scheduleHint(target *incarnation, subject *process) {
	if target.isStopped || subject.isPoweredOff || subject.getLink(target.process).isBlocked {
		return
	}
	if outbound := target.getLink(subject); !outbound.isHintPending {
		outbound.isHintPending = true
		w.schedule(w.drawArrival(subject.getLink(target.process)), event{kind: kindDisconnect, target: target, peer: subject})
	}
}

func (w *World) closeLinks(stopped *process) {
	for _, peer := range w.processes {
		outbound := stopped.getLink(peer)
		inbound := peer.getLink(stopped)
		wasConnected := outbound.isConnected || inbound.isConnected
		outbound.isConnected, outbound.isHintPending, inbound.isConnected = false, false, false
		if wasConnected && peer.current != nil {
			w.scheduleHint(peer.current, stopped)
		}
	}
}
