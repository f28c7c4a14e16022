// Package testnet runs networks of real processes for tests, through the command line.
package testnet

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/internal/deploy"
	"github.com/fallowmere/hopgate/internal/netdir"
	"github.com/fallowmere/hopgate/internal/topology"
)

const (
	commandTimeout = 5 * time.Minute
	waitTimeout    = time.Minute
	// portsPerLedger covers seven replicas and a share of the agents; extraPorts covers the agents of
	// a small network and ledgers that a test adds.
	portsPerLedger = 18
	extraPorts     = 92
	// The logs that a failed test prints are bounded by these.
	tailLineCount = 8
	maxTailCount  = 60
)

// Options describe a network. The zero value is the demo preset.
type Options struct {
	// Preset names a preset. It is ignored if Topology is set.
	Preset string
	// Topology is the text of a topology file.
	Topology string
	// InitFlags are added to the init command.
	InitFlags []string
	// MainPackage is the import path of the binary's main package; the default is cmd/hopgate.
	MainPackage string
}

// Network is a network directory. The test's cleanup stops its processes.
type Network struct {
	Directory netdir.Directory
	// Executable is the path of the binary.
	Executable string

	t testing.TB
}

// Result is the outcome of a command.
type Result struct {
	Stdout, Stderr string
	ExitCode       int
}

// New returns a Network whose directory does not exist yet. Tests that use it are skipped with -short.
func New(t testing.TB, mainPackage string) *Network {
	t.Helper()
	if testing.Short() {
		t.Skip("-short skips tests with real processes")
	}
	n := &Network{Directory: netdir.Directory(filepath.Join(t.TempDir(), "network")), Executable: BuildBinary(t, mainPackage), t: t}
	t.Cleanup(n.stop)
	return n
}

// Init creates a network on free ports without starting it.
func Init(t testing.TB, options Options) *Network {
	t.Helper()
	preset := cmp.Or(options.Preset, topology.PresetDemo)
	description, err := topology.GetPreset(preset)
	source := []string{"--preset", preset}
	if options.Topology != "" {
		description, err = topology.Parse([]byte(options.Topology))
		source = []string{"--topology", WriteFile(t, "topology.yaml", options.Topology)}
	}
	if err != nil {
		t.Fatal(err)
	}
	// Cleanups run in reverse order, so the processes stop before the ports are released.
	basePort := ReservePorts(t, extraPorts+portsPerLedger*len(description.Ledgers))
	n := New(t, options.MainPackage)
	n.MustRun(slices.Concat([]string{"init", "--base-port", fmt.Sprint(basePort)}, source, options.InitFlags)...)
	return n
}

// Start creates a network and returns when it is ready.
func Start(t testing.TB, options Options) *Network {
	t.Helper()
	n := Init(t, options)
	n.MustRun("up")
	return n
}

// WriteFile writes contents to a temporary file called name and returns its path.
func WriteFile(t testing.TB, name, contents string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), name)
	if err := os.WriteFile(path, []byte(contents), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

// RequireNoError fails the test if err is not nil.
func (n *Network) RequireNoError(err error) {
	n.t.Helper()
	if err != nil {
		n.t.Fatal(err)
	}
}

// NewCommand returns a command of the binary for this network, which ctx kills.
func (n *Network) NewCommand(ctx context.Context, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(ctx, n.Executable, arguments...)
	command.Env = append(os.Environ(), "HOPGATE_DIR="+string(n.Directory), "HOPGATE_CLIENT=")
	return command
}

// RunWithInput runs a command to its end with input on stdin.
func (n *Network) RunWithInput(input string, arguments ...string) Result {
	n.t.Helper()
	ctx, cancel := context.WithTimeout(context.Background(), commandTimeout)
	defer cancel()
	var stdout, stderr bytes.Buffer
	command := n.NewCommand(ctx, arguments...)
	command.Stdin = strings.NewReader(input)
	command.Stdout = &stdout
	command.Stderr = &stderr
	if err := command.Run(); command.ProcessState == nil || ctx.Err() != nil {
		n.t.Fatalf("hopgate %q: %v\n%s", arguments, errors.Join(err, ctx.Err()), &stderr)
	}
	return Result{Stdout: stdout.String(), Stderr: stderr.String(), ExitCode: command.ProcessState.ExitCode()}
}

// Run runs a command to its end.
func (n *Network) Run(arguments ...string) Result {
	n.t.Helper()
	return n.RunWithInput("", arguments...)
}

// MustRun returns a command's stdout, and fails the test unless the command succeeds.
func (n *Network) MustRun(arguments ...string) string {
	n.t.Helper()
	result := n.Run(arguments...)
	if result.ExitCode != 0 {
		n.t.Fatalf("hopgate %q exited with %d\n%s%s", arguments, result.ExitCode, result.Stdout, result.Stderr)
	}
	return result.Stdout
}

// RunJSON runs a command with --json, which must succeed, and decodes each value that it prints.
func RunJSON[T any](n *Network, arguments ...string) (values []T) {
	n.t.Helper()
	output := n.MustRun(append([]string{"--json"}, arguments...)...)
	for decoder := json.NewDecoder(strings.NewReader(output)); decoder.More(); {
		var value T
		if err := decoder.Decode(&value); err != nil {
			n.t.Fatalf("hopgate %q printed invalid JSON: %v\n%s", arguments, err, output)
		}
		values = append(values, value)
	}
	return values
}

// WaitUntil polls condition, and fails the test if it is still false after a minute.
func WaitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	for start := time.Now(); !condition(); time.Sleep(50 * time.Millisecond) {
		if time.Since(start) > waitTimeout {
			t.Fatalf("timeout after %s while waiting until %s", waitTimeout, description)
		}
	}
}

func (n *Network) stop() {
	if n.t.Failed() {
		n.printLogTails()
	}
	if n.Directory.HasNetwork() {
		if _, err := deploy.Down(context.Background(), n.Directory, deploy.Selection{}); err != nil {
			n.t.Errorf("stop the network: %v", err)
		}
	}
}

// printLogTails prints the start of each standard error, where a panic names its cause, and the end of each log.
func (n *Network) printLogTails() {
	stderrPaths, _ := filepath.Glob(n.Directory.GetStderrPath("*"))
	for _, path := range stderrPaths {
		if contents, _ := os.ReadFile(path); len(contents) > 0 {
			n.t.Logf("%s:\n%.4000s", filepath.Base(path), contents)
		}
	}
	logPaths, _ := filepath.Glob(n.Directory.GetLogPath("*"))
	for _, path := range logPaths[:min(len(logPaths), maxTailCount)] {
		contents, _ := os.ReadFile(path)
		lines := slices.Collect(bytes.Lines(contents))
		n.t.Logf("%s:\n%s", filepath.Base(path), bytes.Join(lines[max(0, len(lines)-tailLineCount):], nil))
	}
}
