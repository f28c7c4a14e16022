package node

import (
	"context"
	"hash/crc32"
	"runtime"
	"slices"
	"time"

	"github.com/fallowmere/hopgate/internal/actor"
	"github.com/fallowmere/hopgate/internal/node/cpumeter"
	"github.com/fallowmere/hopgate/internal/timeutil"
	"github.com/fallowmere/hopgate/registry"
)

const (
	loadInterval = time.Second
	// singleHostLoadInterval is longer, because only the number of threads depends on the load there.
	singleHostLoadInterval = 3 * time.Second
)

// measureLoad updates machineLoad and the number of threads until ctx ends.
func (n *node) measureLoad(ctx context.Context, threads threadScaler) {
	var meter cpumeter.Meter
	isRemote := func(other registry.Process) bool { return other.Host != n.process.Host }
	for ctx.Err() == nil {
		hasOtherHosts := slices.ContainsFunc(n.newest.Load().Records().Processes, isRemote)
		load, interval := meter.Measure(hasOtherHosts), singleHostLoadInterval
		if hasOtherHosts {
			load.Machine, interval = max(crc32.ChecksumIEEE([]byte(n.process.Host)), 1), loadInterval
			n.machineLoad.Store(&load)
		}
		if threads.updateCount(load.Own, interval) {
			runtime.GOMAXPROCS(threads.count)
		}
		timeutil.Sleep(ctx, interval)
	}
}

func (n *node) getMachineLoad() actor.MachineLoad {
	if load := n.machineLoad.Load(); load != nil {
		return *load
	}
	return actor.MachineLoad{}
}
