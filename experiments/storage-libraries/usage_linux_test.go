package libraries

import (
	"math/rand/v2"
	"syscall"
	"testing"
)

func requireNoError(b *testing.B, err error) {
	b.Helper()
	if err != nil {
		b.Fatal(err)
	}
}

// payloads is incompressible, and larger than any compression window.
var payloads = func() []byte {
	data := make([]byte, 8<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	return data
}()

func getPayload(number uint64, size int) []byte {
	return payloads[number*uint64(size)%uint64(len(payloads)-size):][:size]
}

// measureUsage reports the CPU time and the disk writes of run, which appends count records of size bytes.
func measureUsage(b *testing.B, count, size int, run func()) {
	var before, after syscall.Rusage
	requireNoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &before))
	run()
	requireNoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &after))
	nanoseconds := after.Utime.Nano() + after.Stime.Nano() - before.Utime.Nano() - before.Stime.Nano()
	b.ReportMetric(float64(nanoseconds)/1000/float64(count), "cpu-us/append")
	b.ReportMetric(float64(after.Oublock-before.Oublock)*512/float64(count*size), "written/appended")
}
