package cpumeter

import (
	"fmt"
	"testing"
	"testing/fstest"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/fallowmere/hopgate/internal/actor"
)

// newReading returns the counters after seconds, on cores 1 and 2 of a machine whose cores are 100, 50 and 80% idle.
// The parent of the process's control group has quota and uses 0.6 cores.
func newReading(seconds int, quota string) reading {
	var mask unix.CPUSet
	mask.Set(1)
	mask.Set(2)
	elapsed := float64(seconds)
	cores := map[int64]procfs.CPUStat{
		0: {Idle: elapsed}, 1: {Idle: elapsed / 4, Iowait: elapsed / 4, Steal: elapsed / 4}, 2: {Idle: elapsed * 0.8},
	}
	limits := map[string]limit{"affinity": sumAffinity(cores, &mask)}
	addQuotas(limits, fstest.MapFS{
		"pod/cpu.max":          {Data: []byte(quota + " 100000\n")},
		"pod/cpu.stat":         {Data: fmt.Appendf(nil, "usage_usec %d\nuser_usec 1\n", seconds*600000)},
		"pod/replica/cpu.max":  {Data: []byte("max 100000\n")},
		"pod/replica/cpu.stat": {Data: []byte("usage_usec 5\n")},
	}, "/pod/replica")
	ownTime := time.Duration(seconds) * 100 * time.Millisecond
	return reading{takenAt: time.Unix(int64(seconds), 0), ownTime: ownTime, limits: limits}
}

func TestIdleIsThatOfTheTightestLimit(t *testing.T) {
	for quota, expected := range map[string]actor.MachineLoad{
		"max":    {Capacity: 2000, Idle: 1300, Own: 100},
		"75000":  {Capacity: 750, Idle: 150, Own: 100},
		"50000":  {Capacity: 500, Idle: 0, Own: 100},
		"400000": {Capacity: 2000, Idle: 1300, Own: 100},
	} {
		var meter Meter
		if load := meter.addReading(newReading(10, quota)); load != (actor.MachineLoad{}) {
			t.Errorf("the first load is %+v, expected zero", load)
		}
		if load := meter.addReading(newReading(20, quota)); load != expected {
			t.Errorf("the load with quota %s is %+v, expected %+v", quota, load, expected)
		}
	}
}

func TestMeasureReadsTheKernel(t *testing.T) {
	var meter Meter
	meter.Measure(true)
	if load := meter.Measure(true); load.Capacity <= 0 || load.Idle > load.Capacity {
		t.Fatalf("load is %+v, expected a positive capacity of at least the idle CPU", load)
	}
}
