package compatibility

import (
	"fmt"
	"os/exec"
	"strings"
	"testing"

	"github.com/fallowmere/hopgate/internal/testnet"
)

// mixedHosts is a network of 635ed7f on four hosts, of which host0 and the operator's directory have this release.
type mixedHosts struct {
	*testnet.Network
	t     *testing.T
	hosts []*testnet.Network
}

func startMixedHosts(t *testing.T) *mixedHosts {
	previous := getReleaseBinary(t, "635ed7f")
	t.Parallel()
	basePort := testnet.ReservePorts(t, 64)
	m := &mixedHosts{Network: testnet.New(t, ""), t: t}
	current, hostsFile := m.Executable, "hosts:\n"
	for index := range 4 {
		hostsFile += fmt.Sprintf("- {name: host%d, address: 127.0.0.1}\n", index)
	}
	m.Executable = previous
	m.MustRun("init", "--base-port", fmt.Sprint(basePort), "--hosts", testnet.WriteFile(t, "hosts.yaml", hostsFile),
		"--topology", testnet.WriteFile(t, "topology.yaml", "ledgers: [{name: a, replicas: 4, finality_delay_ms: 100}]"))
	for index := range 4 {
		m.hosts = append(m.hosts, testnet.New(t, ""))
		m.hosts[index].Executable = previous
		m.installBundle(index)
	}
	for _, host := range append(m.hosts, m.hosts...) { // The second `up` waits for the leader.
		host.MustRun("up")
	}
	m.Executable, m.hosts[0].Executable = current, current
	m.hosts[0].MustRun("restart", "--rolling")
	return m
}

func (m *mixedHosts) installBundle(index int) {
	bundle := m.t.TempDir() + "/bundle"
	m.MustRun("bundle", "--host", fmt.Sprint("host", index), "--output", bundle)
	m.RequireNoError(exec.CommandContext(m.t.Context(), "cp", "-a", bundle+"/.", string(m.hosts[index].Directory)).Run())
}

func (m *mixedHosts) requireUpgradeAdvice(arguments ...string) {
	m.t.Helper()
	if result := m.Run(arguments...); result.ExitCode != 1 || !strings.Contains(result.Stderr, "this release") ||
		!strings.Contains(result.Stderr, "on host host1") {
		m.t.Fatalf("%q gives %+v, expected an error that asks for this release on host1", arguments, result)
	}
}

func TestLedgerThatIsAddedDuringAnUpgradeStartsAfterIt(t *testing.T) {
	m := startMixedHosts(t)
	m.MustRun("ledger", "add", "e", "--replicas", "4", "--finality-delay", "100ms", "--link", "a:light_client")
	for index, host := range m.hosts {
		m.installBundle(index)
		host.MustRun("up")
	}
	m.requireUpgradeAdvice("ledger", "first-start", "e", "--timeout", "10s")
	for _, host := range m.hosts[1:] {
		host.Executable = m.Executable
		host.MustRun("restart", "--rolling")
	}
	m.MustRun("ledger", "first-start", "e")
}

func TestHostReplacementDuringAnUpgradeCallsNoIntactDiskLost(t *testing.T) {
	m := startMixedHosts(t)
	for _, host := range m.hosts {
		host.MustRun("down")
	}
	for _, host := range m.hosts[:3] {
		host.MustRun("up")
	}
	replace := []string{"host", "replace", "host3", "spare", "--address", "127.0.0.1", "--output", m.t.TempDir() + "/spare"}
	m.requireUpgradeAdvice(replace...)
	for _, host := range m.hosts[1:3] {
		host.MustRun("down")
		host.Executable = m.Executable
		host.MustRun("up")
	}
	m.MustRun(replace...)
}
