package actor

// Millicores is an amount of CPU: thousandths of one core.
type Millicores int

// Core is the CPU of one core.
const Core Millicores = 1000

// MachineLoad is the use of a machine's CPU during about the last second.
type MachineLoad struct {
	// Machine is equal for the processes of one host. It is 0, like all fields, on a network that has one host.
	Machine uint32
	// Capacity is what the process may use under its CPU affinity and quota, or 0 if that is unknown.
	Capacity Millicores
	// Idle is the part of Capacity that no process has used, and Own the part that this process has used.
	Idle, Own Millicores
}
