package manual_test

import (
	"bufio"
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/internal/deploy"
	"github.com/fallowmere/hopgate/internal/longtest"
	"github.com/fallowmere/hopgate/internal/netdir"
	"github.com/fallowmere/hopgate/internal/testnet"
	"github.com/fallowmere/hopgate/ir"
)

// demoRun is a demo command that has printed its first journey.
type demoRun struct {
	command            *exec.Cmd
	pipe               io.Closer
	output             *bufio.Reader
	stderr             bytes.Buffer
	temporaryDirectory string
	processes          []*deploy.Process
}

func startDemo(t *testing.T) *demoRun {
	run := &demoRun{command: testnet.New(t, "").NewCommand(t.Context(), "demo", "--json"), temporaryDirectory: t.TempDir()}
	run.command.Env, run.command.Stderr = append(run.command.Env, "TMPDIR="+run.temporaryDirectory), &run.stderr
	run.command.Cancel = func() error { return run.command.Process.Signal(os.Interrupt) }
	pipe, err := run.command.StdoutPipe()
	requireNoError(t, err)
	requireNoError(t, run.command.Start())
	run.pipe, run.output = pipe, bufio.NewReader(pipe)
	if _, err := run.output.Peek(1); err != nil {
		t.Fatalf("the demo printed nothing and ended with %v\n%s", run.command.Wait(), &run.stderr)
	}
	paths, err := filepath.Glob(filepath.Join(run.temporaryDirectory, "*"))
	requireNoError(t, err)
	run.processes, err = deploy.List(t.Context(), netdir.Directory(paths[0]), t.Logf)
	requireNoError(t, err)
	return run
}

func (r *demoRun) expectCleanExit(t *testing.T, exitCode int) {
	t.Helper()
	if err := r.command.Wait(); r.command.ProcessState.ExitCode() != exitCode {
		t.Errorf("the demo ended with %v, expected exit status %d\n%s", err, exitCode, &r.stderr)
	}
	if entries, err := os.ReadDir(r.temporaryDirectory); err != nil || len(entries) > 0 {
		t.Errorf("the temporary directory has %v, error %v", entries, err)
	}
	for _, process := range r.processes {
		// A process that has exited but is not reaped yet has an empty command line.
		if commandLine, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", process.PID)); bytes.Contains(commandLine, []byte(process.Name)) {
			t.Errorf("%s is still running as pid %d", process.Name, process.PID)
		}
	}
}

func TestDemo(t *testing.T) {
	t.Parallel()
	run := startDemo(t)
	decoder := json.NewDecoder(run.output)
	var protocols []string
	for hopCount := 1; hopCount <= ir.MaxHops; hopCount++ {
		var journey client.Status
		requireNoError(t, decoder.Decode(&journey))
		if journey.State != client.StateExecuted || len(journey.Hops) != hopCount {
			t.Errorf("got %+v, expected an execution over %d hops", journey, hopCount)
		}
		protocols = nil
		for _, hop := range journey.Hops {
			protocols = append(protocols, hop.Protocol)
		}
	}
	if slices.Sort(protocols); len(slices.Compact(protocols)) != 3 {
		t.Errorf("the longest path has the protocols %v, expected all three", protocols)
	}
	var splice struct {
		Refusal client.Refusal
		Genuine client.Status
	}
	requireNoError(t, decoder.Decode(&splice))
	if splice.Refusal.Code != ir.CodeInvalidSignature || splice.Refusal.ID != splice.Genuine.ID || splice.Genuine.State != client.StateExecuted {
		t.Errorf("the splice gave %+v", splice)
	}
	run.expectCleanExit(t, 0)
}

func TestDemoCleansUpAfterAnInterrupt(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	run := startDemo(t)
	requireNoError(t, run.command.Process.Signal(syscall.SIGINT))
	run.expectCleanExit(t, 1)
}

func TestDemoCleansUpAfterItsOutputCloses(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	run := startDemo(t)
	requireNoError(t, run.pipe.Close())
	run.expectCleanExit(t, 1)
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
