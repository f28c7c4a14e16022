package transport

import (
	"bufio"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/internal/actor"
	"github.com/fallowmere/hopgate/internal/keys"
)

// echoDirectoryVariable makes the test binary an echo server with the authority in that directory.
const echoDirectoryVariable = "HOPGATE_TEST_ECHO_DIRECTORY"

func TestMain(m *testing.M) {
	if directory := os.Getenv(echoDirectoryVariable); directory == "" {
		m.Run()
	} else if err := runEchoServer(directory); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

type echoActor struct{ environment actor.Environment }

func (echoActor) Start()                              {}
func (echoActor) Disconnect(string)                   {}
func (e echoActor) Receive(from string, frame []byte) { e.environment.Send(from, frame) }

// runEchoServer prints its address and serves until standard input closes.
func runEchoServer(directory string) error {
	authority, err := keys.LoadAuthority(directory)
	if err != nil {
		return err
	}
	credentials, err := authority.IssueCredentials(directory, keys.Identity{Name: "echo", Kind: keys.KindProcess})
	if err != nil {
		return err
	}
	server, err := Start(Config{
		Name: "echo", ListenAddress: loopbackAddress, Credentials: credentials, Logger: slog.New(slog.DiscardHandler),
		Resolve: func(string) (string, bool) { return "", true },
	}, func(environment actor.Environment) actor.Actor { return echoActor{environment} })
	if err != nil {
		return err
	}
	defer server.Close()
	fmt.Println(server.Address())
	_, err = io.Copy(io.Discard, os.Stdin)
	return err
}

// BenchmarkRoundTrip reports the CPU that a separate echo process spends to receive and return one
// frame. With an interval that process goes idle between frames, as a replica does.
func BenchmarkRoundTrip(b *testing.B) {
	for _, workload := range []struct {
		size, burst int
		interval    time.Duration
	}{{200, 1, time.Millisecond}, {200, 1, 0}, {200, 16, 0}, {64 << 10, 1, 0}} {
		b.Run(fmt.Sprintf("size=%d/burst=%d/interval=%s", workload.size, workload.burst, workload.interval), func(b *testing.B) {
			network, directory := newTestNetwork(b), b.TempDir()
			requireSuccess(b, network.authority.Save(directory))
			server := exec.Command(os.Args[0])
			server.Env = append(os.Environ(), echoDirectoryVariable+"="+directory, "GOMAXPROCS="+strconv.Itoa(runtime.GOMAXPROCS(0)))
			input, err := server.StdinPipe()
			requireSuccess(b, err)
			defer input.Close()
			output, err := server.StdoutPipe()
			requireSuccess(b, err)
			requireSuccess(b, server.Start())
			address, err := bufio.NewReader(output).ReadString('\n')
			requireSuccess(b, err)
			network.addresses.Store("echo", strings.TrimSpace(address))

			client, frame := network.startProcess("client", ""), make([]byte, workload.size)
			replies := make(chan struct{}, workload.burst)
			client.onReceive = func(string, []byte) { replies <- struct{}{} }
			sendBurst := func() {
				for range workload.burst {
					client.environment.Send("echo", frame)
				}
			}
			b.ReportAllocs()
			for b.Loop() {
				client.runEvent(sendBurst)
				for range workload.burst {
					<-replies
				}
				time.Sleep(workload.interval)
			}
			input.Close()
			requireSuccess(b, server.Wait())
			cpuTime := server.ProcessState.UserTime() + server.ProcessState.SystemTime()
			b.ReportMetric(float64(cpuTime.Microseconds())/float64(b.N*workload.burst), "echo-cpu-us/frame")
		})
	}
}
