package loadmeter

import (
	"fmt"
	"math"
	"testing"
	"testing/fstest"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/fallowmere/hopgate/internal/actor"
)

// newReading returns the counters after seconds, on cores 1 and 2 of a machine whose cores are 100, 50 and 80% idle.
// Core 1 has 25% of stolen time. The parent of the process's control group has quota and uses 0.6 cores.
func newReading(seconds int, quota string) reading {
	var mask unix.CPUSet
	mask.Set(1)
	mask.Set(2)
	statistics := fmt.Appendf(nil, "cpu  1 1 1 1 1\ncpu0 0 0 0 %d 0\ncpu1 7 0 0 %d %[2]d 0 0 %[2]d\ncpu2 7 0 0 %d 0\nintr 1 2 3 4 5\n",
		100*seconds, 25*seconds, 80*seconds)
	name, affinity := sumAffinity(statistics, &mask)
	limits := map[string]limit{name: affinity}
	hierarchy := fstest.MapFS{
		"pod/cpu.max":          {Data: []byte(quota + " 100000\n")},
		"pod/cpu.stat":         {Data: fmt.Appendf(nil, "usage_usec %d\nuser_usec 1\n", seconds*600000)},
		"pod/replica/cpu.max":  {Data: []byte("max 100000\n")},
		"pod/replica/cpu.stat": {Data: []byte("usage_usec 5\n")},
	}
	for _, directory := range findQuotaDirectories(hierarchy, "/pod/replica") {
		limits[directory], _ = readQuota(hierarchy, directory)
	}
	elapsed := time.Duration(seconds) * time.Second
	return reading{
		takenAt: time.Unix(int64(seconds), 0), limits: limits,
		cpuTime: elapsed / 10, runQueueTime: elapsed / 5, loopBusyTime: elapsed / 4,
	}
}

func TestUtilizationIsThatOfTheTightestLimit(t *testing.T) {
	for quota, expected := range map[string]actor.Load{
		"max":    {Cores: 2, Utilization: 0.35},
		"75000":  {Cores: 0.75, Utilization: 0.8},
		"50000":  {Cores: 0.5, Utilization: 1},
		"400000": {Cores: 2, Utilization: 0.35},
	} {
		var meter Meter
		if meter.addReading(newReading(10, quota)); meter.GetLoad() != (actor.Load{}) {
			t.Errorf("the first load is %+v, expected zero", meter.GetLoad())
		}
		meter.addReading(newReading(20, quota))
		expected.StolenFraction, expected.OwnCores, expected.RunQueueRatio, expected.LoopBusyFraction = 0.125, 0.1, 2, 0.25
		load := meter.GetLoad()
		if load.Utilization = math.Round(load.Utilization*1000) / 1000; load != expected {
			t.Errorf("the load with quota %s is %+v, expected %+v", quota, load, expected)
		}
	}
}

func TestChangedLimitsMakeTheMachineUnknown(t *testing.T) {
	var meter Meter
	meter.addReading(newReading(10, "max"))
	meter.addReading(newReading(20, "75000"))
	if load := meter.GetLoad(); load.Cores != 0 || load.Utilization != 0 || load.OwnCores != 0.1 {
		t.Fatalf("load is %+v, expected only the values of the process", load)
	}
}

func TestMeanLoadCoversTenSeconds(t *testing.T) {
	var meter Meter
	for second := range 31 {
		cpuTime := time.Duration(min(second, 25)) * time.Second
		meter.addReading(reading{takenAt: time.Unix(int64(second), 0), cpuTime: cpuTime})
	}
	if latest, mean := meter.GetLoad().OwnCores, meter.GetMeanLoad().OwnCores; latest != 0 || mean != 0.5 {
		t.Fatalf("OwnCores is %v with a mean of %v, expected 0 and 0.5", latest, mean)
	}
}

func TestCountersAgreeWithProcfs(t *testing.T) {
	var mask unix.CPUSet
	if err := unix.SchedGetaffinity(0, &mask); err != nil {
		t.Fatal(err)
	}
	var meter Meter
	meter.Measure()
	meter.Measure()
	if load := meter.GetLoad(); load.Cores <= 0 || load.Cores > float64(mask.Count()) {
		t.Errorf("load is %+v, expected 0 < Cores <= %d", load, mask.Count())
	}
	self, err := procfs.Self()
	if err != nil {
		t.Fatal(err)
	}
	mainThread, err := self.Schedstat()
	if err != nil {
		t.Skipf("the kernel has no schedstat: %v", err)
	}
	if total := meter.kernel.readRunQueueTime(); total < time.Duration(mainThread.WaitingNanoseconds) {
		t.Errorf("the threads waited %v, expected at least the %d ns of the main thread", total, mainThread.WaitingNanoseconds)
	}
}

func TestMeasureReportsACallOfGetLoadOnce(t *testing.T) {
	var meter Meter
	meter.GetLoad()
	for _, expected := range []bool{true, false} {
		meter.GetMeanLoad()
		if _, wasWatched := meter.Measure(); wasWatched != expected {
			t.Errorf("wasWatched is %t, expected %t", wasWatched, expected)
		}
	}
}

func BenchmarkMeasure(b *testing.B) {
	var meter Meter
	for b.Loop() {
		meter.Measure()
	}
}

func BenchmarkProcfsStat(b *testing.B) {
	files, _ := procfs.NewDefaultFS()
	for b.Loop() {
		_, _ = files.Stat()
	}
}
