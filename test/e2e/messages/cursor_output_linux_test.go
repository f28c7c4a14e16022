//go:build long

package messages_test

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/internal/testnet"
)

func openSocketPair() (reader, writer *os.File, err error) {
	descriptors, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	return os.NewFile(uintptr(descriptors[0]), "reader"), os.NewFile(uintptr(descriptors[1]), "writer"), err
}

// startOnOutput starts a command whose standard output is output.
func startOnOutput(t *testing.T, n *testnet.Network, output *os.File, arguments []string) *exec.Cmd {
	command := n.NewCommand(t.Context(), arguments...)
	command.Stdout = output
	n.RequireNoError(command.Start())
	return command
}

func TestCursorIsNeverAheadOfItsOutput(t *testing.T) {
	t.Parallel()
	const lineCount = 5
	n := testnet.Start(t, testnet.Options{Topology: fmt.Sprintf(serviceTopology, "")})
	n.MustRun(strings.Fields("inbox --ledger alpha --group retains-all --create")...)
	fillInbox(t, n, lineCount)
	for _, prefix := range []string{"--json inbox --ledger alpha --group ", "--json outcomes --ledger beta --cursor-file " + t.TempDir() + "/"} {
		commandName := strings.Fields(prefix)[1]
		expectLineCount := func(t *testing.T, arguments []string, minCount int) {
			if count := strings.Count(n.MustRun(arguments...), "\n"); count < minCount {
				t.Errorf("the next run prints %d lines, expected at least %d", count, minCount)
			}
		}
		for name, openStream := range map[string]func() (*os.File, *os.File, error){"pipe": os.Pipe, "socket": openSocketPair} {
			// The reader fills its buffer once, processes one line, and fails.
			t.Run(commandName+" "+name, func(t *testing.T) {
				reader, writer, err := openStream()
				n.RequireNoError(err)
				arguments := strings.Fields(prefix + name)
				command := startOnOutput(t, n, writer, arguments)
				_, err = bufio.NewReaderSize(reader, 1<<16).ReadString('\n')
				n.RequireNoError(errors.Join(err, writer.Close(), reader.Close()))
				if command.Wait() == nil {
					t.Error("the command exits 0, expected a broken pipe")
				}
				expectLineCount(t, arguments, lineCount-1)
			})
		}
		// This regular file accepts writes, and fails each sync.
		t.Run(commandName+" failed sync", func(t *testing.T) {
			arguments := strings.Fields(prefix + "unsynced")
			command := n.NewCommand(t.Context(), arguments...)
			shell := exec.CommandContext(t.Context(), "sh", append([]string{"-c", `exec "$@" >/proc/self/comm`, "sh"}, command.Args...)...)
			shell.Env = command.Env
			if output, err := shell.CombinedOutput(); err == nil || !strings.Contains(string(output), "sync") {
				t.Errorf("the command ends with %v and %q, expected a failed sync", err, output)
			}
			expectLineCount(t, arguments, lineCount)
		})
		t.Run(commandName+" partial line", func(t *testing.T) {
			const partialLine = `{"cursor":`
			path := filepath.Join(t.TempDir(), "output")
			n.RequireNoError(os.WriteFile(path, []byte(partialLine), 0o600))
			file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
			n.RequireNoError(err)
			n.RequireNoError(errors.Join(startOnOutput(t, n, file, strings.Fields(prefix+"partial")).Wait(), file.Close()))
			content, err := os.ReadFile(path)
			if lines := strings.Split(strings.TrimSpace(string(content)), "\n"); err != nil || len(lines) != 1+lineCount || lines[0] != partialLine {
				t.Errorf("the file has %q, %v, expected the partial line and %d whole ones", lines, err, lineCount)
			}
		})
	}
}

func TestWorkersOnOnePipeWriteWholeLines(t *testing.T) {
	t.Parallel()
	const entryCount = 64
	n := testnet.Start(t, testnet.Options{Topology: fmt.Sprintf(serviceTopology, "")})
	n.MustRun(strings.Fields("inbox --ledger alpha --group shared --create")...)
	reader, writer, err := os.Pipe()
	n.RequireNoError(err)
	var workers sync.WaitGroup
	t.Cleanup(workers.Wait)
	for range 2 {
		worker := startOnOutput(t, n, writer, strings.Fields("--json inbox --ledger alpha --group shared --follow --worker-timeout 1h"))
		workers.Go(func() { _ = worker.Wait() }) // The test's context kills it.
	}
	n.RequireNoError(writer.Close())
	testnet.WaitUntil(t, "both workers have partitions", func() bool {
		return testnet.RunJSON[client.InboxGroup](n, "inbox", "--ledger", "alpha", "--groups")[0].WorkerCount == 2
	})
	line := fmt.Sprintf(`{"source":"beta","destination":"alpha","payload":%q}`+"\n", strings.Repeat("x", 100_000))
	ids, decodedCount := map[string]bool{}, 0
	input := bufio.NewReader(reader)
	// The second worker may get its partitions only after the first round.
	for lastLease, alternationCount := uint64(0), 0; alternationCount < 16; {
		n.MustRun("send", "--batch", testnet.WriteFile(t, "batch.jsonl", strings.Repeat(line, entryCount)))
		for decodedCount += entryCount; len(ids) < decodedCount; {
			text, err := input.ReadBytes('\n')
			var entry client.GroupEntry
			if err = errors.Join(err, json.Unmarshal(text, &entry)); err != nil || len(entry.Payload) != 100_000 {
				t.Fatalf("a line of %d bytes has a payload of %d bytes, %v", len(text), len(entry.Payload), err)
			}
			if ids[entry.ID] = true; entry.Lease != lastLease {
				lastLease = entry.Lease
				alternationCount++
			}
		}
	}
}

func TestConsumeCommitsOnlyAfterSync(t *testing.T) {
	t.Parallel()
	n := testnet.Start(t, testnet.Options{Topology: fmt.Sprintf(serviceTopology, "")})
	n.MustRun(strings.Fields("inbox --ledger alpha --group billing --create")...)
	ids := fillInbox(t, n, 5)
	ctx, sdk := openServiceClient(t, n)
	failingSync := client.ConsumeOptions{StopAtEnd: true, Sync: func() error { return io.ErrShortWrite }}
	if err := sdk.Consume(ctx, "alpha", "billing", failingSync, func(client.GroupEntry) error { return nil }); !errors.Is(err, io.ErrShortWrite) {
		t.Fatalf("Consume returns %v, expected the error of Sync", err)
	}
	// The entries before a handler's error are synced and committed.
	err := sdk.Consume(ctx, "alpha", "billing", client.ConsumeOptions{Sync: func() error { return nil }}, func(entry client.GroupEntry) error {
		return map[string]error{ids[2]: context.DeadlineExceeded}[entry.ID]
	})
	if !errors.Is(err, context.DeadlineExceeded) {
		t.Fatalf("Consume returns %v, expected the handler's error", err)
	}
	expectGroupEntries(t, n, "--group billing", ids[2:])
}

func TestWorkerThatIsKilledDuringAWriteGarblesNoOtherLine(t *testing.T) {
	t.Parallel()
	n := testnet.Start(t, testnet.Options{Topology: fmt.Sprintf(serviceTopology, "")})
	n.MustRun(strings.Fields("inbox --ledger alpha --group retains-all --create")...)
	n.MustRun("send", "--wait", "--from", "beta", "--to", "alpha", "--payload-file", testnet.WriteFile(t, "payload", strings.Repeat("x", 250_000)))
	for name, openStream := range map[string]func() (*os.File, *os.File, error){"pipe": os.Pipe, "socket": openSocketPair} {
		reader, writer, err := openStream()
		n.RequireNoError(err)
		arguments := strings.Fields("--json inbox --ledger alpha --worker-timeout 1s --group " + name)
		killed, input := startOnOutput(t, n, writer, arguments), bufio.NewReaderSize(reader, 16)
		_, err = input.Peek(1)
		n.RequireNoError(errors.Join(err, killed.Process.Kill()))
		_ = killed.Wait() // It reports the signal.
		next := startOnOutput(t, n, writer, arguments)
		n.RequireNoError(writer.Close())
		output, err := io.ReadAll(input)
		n.RequireNoError(errors.Join(err, next.Wait(), reader.Close()))
		if lines := strings.Split(strings.TrimSpace(string(output)), "\n"); !json.Valid([]byte(lines[len(lines)-1])) {
			t.Errorf("the last of %d lines in the %s is invalid, expected the entry", len(lines), name)
		}
	}
}

func TestSharedOutputHoldsOneUnreadLine(t *testing.T) {
	t.Parallel()
	n := testnet.Start(t, testnet.Options{Topology: fmt.Sprintf(serviceTopology, "")})
	n.MustRun(strings.Fields("inbox --ledger alpha --group retains-all --create")...)
	fillInbox(t, n, 1)
	reader, writer, err := os.Pipe()
	n.RequireNoError(err)
	_, err = writer.WriteString("the unread line of another worker\n")
	n.RequireNoError(err)
	worker := startOnOutput(t, n, writer, strings.Fields("inbox --ledger alpha --group shared"))
	n.RequireNoError(writer.Close())
	testnet.WaitUntil(t, "the worker has joined", func() bool {
		groups := testnet.RunJSON[client.InboxGroup](n, "inbox", "--ledger", "alpha", "--groups")
		return slices.ContainsFunc(groups, func(group client.InboxGroup) bool { return group.WorkerCount > 0 })
	})
	time.Sleep(time.Second) // A worker that does not wait writes within this time, unless the machine is slow.
	buffer := make([]byte, 4096)
	if count, err := reader.Read(buffer); err != nil || strings.Count(string(buffer[:count]), "\n") != 1 {
		t.Errorf("one read gives %q, %v, expected one line", buffer[:count], err)
	}
	_, err = io.ReadAll(reader)
	n.RequireNoError(errors.Join(err, worker.Wait(), reader.Close()))
}
