//go:build long

package deploy_test

import (
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/internal/deploy"
	"github.com/fallowmere/hopgate/internal/netdir"
	"github.com/fallowmere/hopgate/internal/testnet"
)

const oneLedger = "ledgers: [{name: a, replicas: 4, finality_delay_ms: 50}]"

func checkUp(t *testing.T, network *testnet.Network, expected deploy.UpResult, arguments ...string) {
	t.Helper()
	actual := testnet.RunJSON[deploy.UpResult](network, append([]string{"up"}, arguments...)...)[0]
	if !reflect.DeepEqual(actual, expected) {
		t.Fatalf("up %v gives %+v, expected %+v", arguments, actual, expected)
	}
}

func checkFailure(t *testing.T, network *testnet.Network, expected string, arguments ...string) {
	t.Helper()
	if result := network.Run(arguments...); result.ExitCode != 1 || !strings.Contains(result.Stderr, expected) {
		t.Errorf("%v gives %+v, expected status 1 and %q", arguments, result, expected)
	}
}

func TestUpAndDown(t *testing.T) {
	network := testnet.Init(t, testnet.Options{Topology: oneLedger})
	checkUp(t, network, deploy.UpResult{Started: 1, Waiting: 1}, "a-r1")
	checkUp(t, network, deploy.UpResult{Started: 5, AlreadyRunning: 1})
	checkFailure(t, network, "already running", "run", "a-r1")

	leader := network.WaitForLeader("a")
	for _, fields := range testnet.RunJSON[map[string]any](network, "ps") {
		name := fields["name"].(string)
		if fields["running"] != true || fields["pid"] != float64(network.GetPID(name)) ||
			fields["role"] == "replica" && (fields["ledger"] != "a" || fields["data_directory"] != network.Directory.GetDataDirectory(name)) {
			t.Errorf("ps shows %v", fields)
		}
	}
	network.WipeReplica(leader)
	network.SendSignal(syscall.SIGKILL, "relayer-1")
	checkUp(t, network, deploy.UpResult{Started: 2, AlreadyRunning: 4})

	network.PauseProcesses("a-r2")
	if stopped := testnet.RunJSON[map[string]int](network, "down")[0]["stopped"]; stopped != 6 {
		t.Errorf("down stopped %d processes, expected 6", stopped)
	}
	for _, process := range network.ListProcesses() {
		log, _ := os.ReadFile(network.Directory.GetLogPath(process.Name))
		if process.Running || !strings.Contains(string(log), `"process stopped"`) {
			t.Errorf("%s did not stop gracefully", process.Name)
		}
	}
	checkUp(t, network, deploy.UpResult{Started: 6})
}

func TestUpNamesTheCauseOfAFailure(t *testing.T) {
	basePort := testnet.ReservePorts(t, 16)
	network := testnet.New(t, "")
	up := []string{"up", "--topology", testnet.WriteFile(t, "topology.yaml", oneLedger), "--base-port", fmt.Sprint(basePort)}
	listener, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", basePort+3))
	checkError(t, err)
	checkFailure(t, network, listener.Addr().String()+" of a-r2 is already in use", up...)
	listener.Close()
	if network.Directory.HasNetwork() {
		t.Error("up created a network whose ports are in use")
	}
	network.MustRun(append(up, "relayer-1")...)
	checkFailure(t, network, `no process is called "nobody"`, "up", "nobody")
	checkError(t, os.WriteFile(filepath.Join(network.Directory.GetProcessDirectory("relayer-2"), "tls.pem"), nil, 0o600))
	checkFailure(t, network, "load TLS credentials", "up", "relayer-2")
}

// The kernel releases the lock of a killed process before its sockets. A listener stands for such a socket.
func TestUpWaitsForThePortOfAKilledProcess(t *testing.T) {
	const releaseDelay = time.Second
	network := testnet.Start(t, testnet.Options{Topology: oneLedger})
	network.MustRun("down", "a-r1")
	listener, err := net.Listen("tcp", network.LoadRegistry().GetProcess("a-r1").APIAddress)
	checkError(t, err)
	defer listener.Close()
	checkFailure(t, network, "of a-r1 is already in use", "up")
	time.AfterFunc(releaseDelay, func() { listener.Close() })
	checkUp(t, network, deploy.UpResult{Started: 1, AlreadyRunning: 5})
}

func TestBlockedPeersMoveTheLeadership(t *testing.T) {
	network := testnet.Start(t, testnet.Options{Topology: oneLedger})
	leader := network.WaitForLeader("a")
	const peers = `["a-r1","a-r2","a-r3","a-r4"]`
	checkError(t, os.WriteFile(network.Directory.GetBlockedPath(leader), []byte(`{"inbound":`+peers+`,"outbound":`+peers+`}`), 0o600))
	network.SendSignal(syscall.SIGUSR2, leader)
	network.SendSignal(syscall.SIGUSR1, leader)
	testnet.WaitUntil(t, "another replica leads", func() bool { return network.WaitForLeader("a") != leader })
	network.MustRun("down")
	if _, err := os.Stat(network.Directory.GetBlockedPath(leader)); err == nil {
		t.Error("down left the partition in place")
	}
	if info, err := os.Stat(filepath.Join(network.Directory.GetLogDirectory(), leader+".cpu.pprof")); err != nil || info.Size() == 0 {
		t.Errorf("SIGUSR1 wrote no profile: %v", err)
	}
}

func TestRollingRestart(t *testing.T) {
	network := testnet.Start(t, testnet.Options{Topology: oneLedger})
	before := network.ListProcesses()
	network.MustRun("restart", "--rolling")
	for _, process := range before {
		if pid := network.GetPID(process.Name); pid == 0 || pid == process.PID {
			t.Errorf("%s had the pid %d and has %d", process.Name, process.PID, pid)
		}
	}
	// A member that does not answer for longer than the probe and quorum timeouts only delays the restart.
	pausedPID := network.GetPID("a-r4")
	if err := syscall.Kill(pausedPID, syscall.SIGSTOP); err != nil {
		t.Fatal(err)
	}
	resumeResult := make(chan error, 1)
	time.AfterFunc(6*time.Second, func() { resumeResult <- syscall.Kill(pausedPID, syscall.SIGCONT) })
	network.MustRun("restart", "--rolling", "a-r1")
	if err := <-resumeResult; err != nil {
		t.Fatal(err)
	}
	network.KillProcesses("a-r4")
	pid := network.GetPID("a-r1")
	checkFailure(t, network, "would stop a-validators", "restart", "--rolling", "a")
	if network.GetPID("a-r1") != pid {
		t.Error("a refused restart stopped a-r1")
	}
}

func TestBundlesRunAsSeparateHosts(t *testing.T) {
	hosts := "hosts:\n"
	for index := range 4 {
		hosts += fmt.Sprintf("- {name: host%d, address: 127.0.0.1}\n", index)
	}
	operator := testnet.Init(t, testnet.Options{Topology: oneLedger, InitFlags: []string{"--hosts", testnet.WriteFile(t, "hosts.yaml", hosts)}})
	current := operator.LoadRegistry()
	startHost := func(name string) *testnet.Network {
		host := testnet.New(t, "")
		operator.MustRun("bundle", "--host", name, "--output", string(host.Directory))
		files := readFiles(t, host.Directory)
		for path, contents := range files {
			if parts := strings.Split(path, "/"); isSecret(contents) &&
				(parts[0] != "processes" || current.GetProcess(parts[1]).Host != name || !strings.Contains(files["systemd/hopgate.target"], "hopgate@"+parts[1]+".service")) {
				t.Errorf("the bundle of %s has the secret %s without a unit for it", name, path)
			}
		}
		host.MustRun("up", "--host", name)
		return host
	}
	first := startHost("host0")
	for _, name := range []string{"host1", "host2", "host3"} {
		startHost(name)
	}
	operator.MustRun("ledger", "first-start")
	client := testnet.New(t, "")
	operator.MustRun("bundle", "--client", netdir.DefaultClient, "--output", string(client.Directory))
	client.WaitForLeader("a")

	// A second bundle must not vote as a new member.
	first.MustRun("down")
	replacement := startHost("host0")
	logs := readFiles(t, netdir.Directory(replacement.Directory.GetLogDirectory()))
	if text := fmt.Sprint(logs); !strings.Contains(text, `"proof":"poll"`) && !strings.Contains(text, `"proof":"fence"`) {
		t.Errorf("the replacement did not recover: %v", logs)
	}
	for _, process := range client.ListProcesses() {
		if !process.Running || process.PID != 0 {
			t.Errorf("the client's ps shows %+v", process)
		}
	}
}

func TestForcedRecoveryWithoutOneMember(t *testing.T) {
	network := testnet.Start(t, testnet.Options{Topology: oneLedger})
	network.MustRun("down", "a")
	checkUp(t, network, deploy.UpResult{Started: 3}, "--force-recovery", "--lost-replicas", "a-r4", "a-r1", "a-r2", "a-r3")
}

func TestACorruptReplicaRecovers(t *testing.T) {
	network := testnet.Start(t, testnet.Options{Topology: oneLedger})
	network.MustRun("down", "a-r2")
	data := network.Directory.GetDataDirectory("a-r2")
	for path, contents := range readFiles(t, netdir.Directory(data)) {
		checkError(t, os.WriteFile(filepath.Join(data, path), []byte(strings.Repeat("x", len(contents))), 0o600))
	}
	checkUp(t, network, deploy.UpResult{Started: 1, AlreadyRunning: 5})
	if log, _ := os.ReadFile(network.Directory.GetLogPath("a-r2")); !strings.Contains(string(log), "erasing the corrupt data directory") {
		t.Errorf("the replica did not detect the corruption:\n%s", log)
	}
}

func checkError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// readFiles returns the contents of the files below directory, by relative path.
func readFiles(t *testing.T, directory netdir.Directory) map[string]string {
	t.Helper()
	files, root := map[string]string{}, os.DirFS(string(directory))
	checkError(t, fs.WalkDir(root, ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		contents, err := fs.ReadFile(root, path)
		files[path] = string(contents)
		return err
	}))
	return files
}

func isSecret(contents string) bool {
	return strings.Contains(contents, "PRIVATE KEY") || strings.Contains(contents, "ed25519-seed")
}
