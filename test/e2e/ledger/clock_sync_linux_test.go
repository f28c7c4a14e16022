//go:build long

package ledger_test

import (
	"bytes"
	"crypto/sha256"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/fallowmere/hopgate/internal/testnet"
)

// simulateReboot stops the network and changes the boot ID in each replica's saved time. version 2 of that file is
// from a machine with a time service.
func simulateReboot(t *testing.T, network *testnet.Network, version byte) {
	t.Helper()
	bootID, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	requireNoError(t, err)
	paths, err := filepath.Glob(network.Directory.GetDataDirectory("*-r?"))
	requireNoError(t, err)
	for index := range paths {
		paths[index] = filepath.Join(paths[index], "TIME")
		testnet.WaitUntil(t, paths[index]+" is of this boot", func() bool {
			encoded, _ := os.ReadFile(paths[index])
			return bytes.Contains(encoded, bootID)
		})
	}
	network.MustRun("down")
	time.Sleep(time.Second) // A ledger needs no measurement of up to 250 ms since its last block.
	for _, path := range paths {
		encoded, err := os.ReadFile(path)
		requireNoError(t, err)
		fields := bytes.Replace(encoded[:len(encoded)-sha256.Size], bootID, bytes.Repeat([]byte("0"), len(bootID)), 1)
		fields[0] = fields[0]&^3 | version // The higher bits are flags.
		checksum := sha256.Sum256(fields)
		requireNoError(t, os.WriteFile(path, append(fields, checksum[:]...), 0o600))
	}
}

func TestRebootWaitsOnlyForATimeServiceThatRanBefore(t *testing.T) {
	t.Parallel()
	var clock unix.Timex
	if _, err := unix.Adjtimex(&clock); err != nil || clock.Maxerror < 16_000_000 {
		t.Skipf("the test needs a clock that is not synchronized; maxerror is %d µs, error %v", clock.Maxerror, err)
	}
	network := testnet.Start(t, testnet.Options{Topology: testnet.PairTopology})
	simulateReboot(t, network, 1)
	network.MustRun("up")
	requireExecution(t, network, "alpha", "beta")

	simulateReboot(t, network, 2)
	const remedy = "ledger skip-witness alpha --ledger alpha --clock-only"
	if result := network.Run("up", "--timeout", "12s"); result.ExitCode == 0 || strings.Count(result.Stderr, remedy) != 2 {
		t.Fatalf("up gave %+v, expected the remedy %q during the wait and in the error", result, remedy)
	}
	if output := network.Run("health").Stdout; !strings.Contains(output, remedy) {
		t.Fatalf("health lacks the remedy %q:\n%s", remedy, output)
	}
	network.MustRun(strings.Fields(remedy)...)
	network.MustRun("up")
	requireExecution(t, network, "alpha", "beta")
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
