package bench

import (
	"maps"
	"os"
	"runtime"
	"time"

	"github.com/prometheus/procfs"

	"github.com/fallowmere/hopgate/internal/netdir"
	"github.com/fallowmere/hopgate/registry"
)

// processUsage is what one of the network's processes used during the run, across its restarts.
type processUsage struct {
	Role       string  `json:"role"`
	CPUSeconds float64 `json:"cpu_seconds"`
	// LoadCPUSeconds is the part of CPUSeconds before the drain.
	LoadCPUSeconds float64 `json:"load_cpu_seconds"`
	// SteadyCores is the mean number of busy cores from the end of the warm-up to the end of the load.
	SteadyCores float64 `json:"steady_cores"`
	DiskBytes   uint64  `json:"disk_bytes"`
	PeakRSS     int64   `json:"peak_rss_bytes"`
}

// Machine describes a load generator's machine.
type Machine struct {
	CPU         string `json:"cpu"`
	Cores       int    `json:"cores"`
	MemoryBytes uint64 `json:"memory_bytes"`
	Platform    string `json:"platform"`
	// NetworkBytes is what all of its interfaces, loopback included, sent during the run.
	NetworkBytes uint64 `json:"network_bytes"`
	CPUShares
}

// CPUShares are percentages of a machine's CPU time from the end of the warm-up to the end of the load.
type CPUShares struct {
	Idle   float64 `json:"idle_percent"`
	IOWait float64 `json:"io_wait_percent"`
	Stolen float64 `json:"stolen_percent"`
}

func readCPUTimes() procfs.CPUStat {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return procfs.CPUStat{}
	}
	stat, _ := proc.Stat()
	return stat.CPUTotal
}

func computeCPUShares(start, end procfs.CPUStat) CPUShares {
	sumTimes := func(t procfs.CPUStat) float64 {
		return t.User + t.Nice + t.System + t.Idle + t.Iowait + t.IRQ + t.SoftIRQ + t.Steal
	}
	onePercent := (sumTimes(end) - sumTimes(start)) / 100
	return CPUShares{
		Idle:   divide(end.Idle-start.Idle, onePercent),
		IOWait: divide(end.Iowait-start.Iowait, onePercent),
		Stolen: divide(end.Steal-start.Steal, onePercent),
	}
}

// counters is one reading of a process.
type counters struct {
	pid        int
	cpuSeconds float64
	diskBytes  uint64
	rss        int64
}

// resourceMonitor samples /proc for the processes that run from the network directory. Without
// /proc it measures nothing. It is not safe for concurrent use.
type resourceMonitor struct {
	directory netdir.Directory
	processes []registry.Process
	last      map[string]counters
	usage     map[string]processUsage
	// first, atLoadEnd and latest are readings of the load generator.
	first, atLoadEnd, latest counters
	generatorPeakRSS         int64
	firstNetworkBytes        uint64
	// The readings at the end of the warm-up.
	warmupEnd      time.Time
	warmupUsage    map[string]processUsage
	warmupCPUTimes procfs.CPUStat
	cpuShares      CPUShares
}

func readCounters(pid int) (counters, bool) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return counters{}, false
	}
	stat, err := process.Stat()
	// A kernel without I/O accounting yields 0 bytes.
	transfers, _ := process.IO()
	return counters{pid: pid, cpuSeconds: stat.CPUTime(), diskBytes: transfers.WriteBytes, rss: int64(stat.ResidentMemory())}, err == nil
}

func readNetworkBytes() uint64 {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return 0
	}
	interfaces, _ := proc.NetDev()
	return interfaces.Total().TxBytes
}

func startResourceMonitor(directory netdir.Directory, current *registry.Registry) *resourceMonitor {
	m := &resourceMonitor{
		directory: directory,
		processes: current.Records().Processes,
		last:      map[string]counters{},
		usage:     map[string]processUsage{},
	}
	m.takeSample()
	clear(m.usage)
	m.first, m.firstNetworkBytes = m.latest, readNetworkBytes()
	m.warmupEnd, m.warmupCPUTimes = time.Now(), readCPUTimes()
	return m
}

// takeSample adds what each process used since the last sample. A new process counts from 0.
func (m *resourceMonitor) takeSample() {
	for _, process := range m.processes {
		state, err := m.directory.GetProcessState(process.Name)
		if err != nil || state.PID == 0 {
			continue
		}
		current, ok := readCounters(state.PID)
		if !ok {
			continue
		}
		previous := m.last[process.Name]
		usage := m.usage[process.Name]
		if previous.pid != current.pid {
			previous = counters{}
		}
		current.diskBytes = max(current.diskBytes, previous.diskBytes)
		usage.CPUSeconds += current.cpuSeconds - previous.cpuSeconds
		usage.DiskBytes += current.diskBytes - previous.diskBytes
		usage.Role = process.Role
		usage.PeakRSS = max(usage.PeakRSS, current.rss)
		m.last[process.Name], m.usage[process.Name] = current, usage
	}
	m.latest, _ = readCounters(os.Getpid())
	m.generatorPeakRSS = max(m.generatorPeakRSS, m.latest.rss)
}

// markWarmupEnd takes the sample that separates the warm-up from the rest of the load.
func (m *resourceMonitor) markWarmupEnd() {
	m.takeSample()
	m.warmupEnd, m.warmupUsage, m.warmupCPUTimes = time.Now(), maps.Clone(m.usage), readCPUTimes()
}

// markLoadEnd takes the sample that separates the load from the drain.
func (m *resourceMonitor) markLoadEnd() {
	m.takeSample()
	m.atLoadEnd, m.cpuShares = m.latest, computeCPUShares(m.warmupCPUTimes, readCPUTimes())
	steadySeconds := time.Since(m.warmupEnd).Seconds()
	for name, usage := range m.usage {
		usage.LoadCPUSeconds = usage.CPUSeconds
		usage.SteadyCores = (usage.CPUSeconds - m.warmupUsage[name].CPUSeconds) / steadySeconds
		m.usage[name] = usage
	}
}

// fillMeasurements takes the last sample and sets the resource figures of result.
func (m *resourceMonitor) fillMeasurements(result *Measurements) {
	m.takeSample()
	result.Processes = m.usage
	result.GeneratorLoadCPUSeconds = m.atLoadEnd.cpuSeconds - m.first.cpuSeconds
	result.GeneratorCPUSeconds = m.latest.cpuSeconds - m.first.cpuSeconds
	result.GeneratorPeakRSS = m.generatorPeakRSS
	machine := Machine{
		CPUShares:    m.cpuShares,
		Cores:        runtime.NumCPU(),
		Platform:     runtime.GOOS + "/" + runtime.GOARCH,
		NetworkBytes: max(readNetworkBytes(), m.firstNetworkBytes) - m.firstNetworkBytes,
	}
	if proc, err := procfs.NewDefaultFS(); err == nil {
		machine.CPU = readCPUModel(proc)
		if memory, _ := proc.Meminfo(); memory.MemTotalBytes != nil {
			machine.MemoryBytes = *memory.MemTotalBytes
		}
	}
	hostName, _ := os.Hostname()
	result.Machines[hostName] = machine
}
