package actortest

import (
	"time"

	"github.com/fallowmere/hopgate/internal/actor"
)

const (
	loadInterval = time.Second
	// retransmissionDelay is the minimum retransmission timeout of TCP on Linux.
	retransmissionDelay = 200 * time.Millisecond
)

// Machine is a host whose processes share its CPU, disk and network interface. Its exported fields
// may change at any time.
type Machine struct {
	Capacity actor.Millicores
	// ForeignLoad is the CPU that other programs ask for. They get at most 3/4 of Capacity while events wait.
	ForeignLoad actor.Millicores
	// OperationCost is the CPU time of each event and of each sent frame.
	OperationCost time.Duration
	// OffloadDelay is added to each offloaded job, as by a slow disk.
	OffloadDelay time.Duration
	// SendDelay is added to each frame for another machine.
	SendDelay time.Duration
	// RetransmissionRate is the probability that such a frame, and those behind it, wait for a retransmission.
	RetransmissionRate float64

	id uint32
	// busyUntil is the time at which the CPU has done the work that is charged so far.
	busyUntil time.Duration
	usage     cpuUsage
}

// cpuUsage sums CPU time by loadInterval.
type cpuUsage struct {
	intervalIndex     int64
	current, previous time.Duration
}

func (u *cpuUsage) add(now, cpuTime time.Duration) {
	switch index := int64(now / loadInterval); index {
	case u.intervalIndex:
	case u.intervalIndex + 1:
		*u = cpuUsage{intervalIndex: index, previous: u.current}
	default:
		*u = cpuUsage{intervalIndex: index}
	}
	u.current += cpuTime
}

func (u *cpuUsage) getLoad(now time.Duration) actor.Millicores {
	u.add(now, 0)
	return actor.Millicores(u.previous * time.Duration(actor.Core) / loadInterval)
}

// AddMachine moves the processes in names, also across restarts, to a new machine with capacity. A process
// without a machine has no resource limits, and the zero actor.MachineLoad.
func (w *World) AddMachine(capacity actor.Millicores, names ...string) *Machine {
	w.machineCount++
	added := &Machine{Capacity: capacity, id: w.machineCount}
	for _, name := range names {
		w.getProcess(name).machine = added
	}
	return added
}

// GetMachine returns the machine of the process name, or nil.
func (w *World) GetMachine(name string) *Machine { return w.getProcess(name).machine }

func (i *incarnation) GetMachineLoad() actor.MachineLoad {
	m, now := i.machine, i.world.elapsed
	if m == nil {
		return actor.MachineLoad{}
	}
	idle := max(m.Capacity-m.ForeignLoad-m.usage.getLoad(now), 0)
	return actor.MachineLoad{Machine: m.id, Capacity: m.Capacity, Idle: idle, Own: i.usage.getLoad(now)}
}

// chargeOperation queues one operation of p for its machine's CPU, and returns the operation's start time.
func (p *process) chargeOperation(now time.Duration) time.Duration {
	m := p.machine
	if m == nil {
		return now
	}
	m.usage.add(now, m.OperationCost)
	p.usage.add(now, m.OperationCost)
	startTime, available := max(now, m.busyUntil), max(m.Capacity-m.ForeignLoad, m.Capacity/4)
	m.busyUntil = startTime + m.OperationCost*time.Duration(actor.Core)/time.Duration(available)
	return startTime
}

// waitForCPU schedules due again if its machine's CPU is busy, and reports whether it did. Events keep their order.
func (w *World) waitForCPU(due entry) bool {
	target := due.event.target
	if target == nil || target.isStopped || target.machine == nil || due.event.isCharged {
		return false
	}
	due.event.isCharged = true
	w.sequence++
	w.queue.push(entry{time: target.chargeOperation(w.elapsed), sequence: w.sequence, event: due.event})
	return true
}

// drawSendDelay returns the delay that the machine of sender adds to a frame for receiver.
func (w *World) drawSendDelay(sender, receiver *process) time.Duration {
	m := sender.machine
	switch {
	case m == nil || m == receiver.machine:
		return 0
	case w.drawOutcome(m.RetransmissionRate):
		return 2*m.SendDelay + retransmissionDelay
	}
	return m.SendDelay
}

func (p *process) getOffloadDelay() time.Duration {
	if p.machine == nil {
		return 0
	}
	return p.machine.OffloadDelay
}
