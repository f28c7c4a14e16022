package actor

// Load is the CPU use of a process and of its machine during an interval. A value that is unknown is 0.
type Load struct {
	// Cores is the number of cores that the process may use under its CPU affinity and quota.
	Cores float64 `json:"cores"`
	// Utilization is the fraction of Cores that was not idle. It includes other processes and stolen time.
	Utilization float64 `json:"utilization"`
	// StolenFraction is the fraction of the machine's time in which a hypervisor withheld the CPU.
	StolenFraction float64 `json:"stolen_fraction"`
	// OwnCores is the CPU time of the process per second.
	OwnCores float64 `json:"own_cores"`
	// RunQueueRatio is the time that the process's threads waited for a CPU, divided by the time that they ran.
	RunQueueRatio float64 `json:"run_queue_ratio"`
	// LoopBusyFraction is the fraction of the interval in which an event ran, including its waits for a CPU.
	LoopBusyFraction float64 `json:"loop_busy_fraction"`
}
