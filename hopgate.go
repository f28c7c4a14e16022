// Package hopgate builds the hopgate command with your own applications:
//
//	func main() { hopgate.Main(myapp.Application{}) }
//
// Package app defines applications, package client is the SDK, and package verifier checks proofs.
package hopgate

import (
	"context"
	"os"
	"os/signal"
	"runtime"
	"slices"
	"syscall"

	"github.com/fallowmere/hopgate/app"
	"github.com/fallowmere/hopgate/apps/inbox"
	"github.com/fallowmere/hopgate/internal/cli"
	"github.com/fallowmere/hopgate/internal/cli/command"
)

// heapSampleBytes is the allocation per sample of the heap profile. At the runtime's default, the samples' stack
// traces take a hundredth of a busy replica's CPU.
const defaultHeapSampleBytes, heapSampleBytes = 512 << 10, 4 << 20

// Main runs the command line and exits. The binary has applications and the inbox application.
// Every replica of a network must run a binary with the same applications.
func Main(applications ...app.Application) {
	if !slices.ContainsFunc(applications, func(application app.Application) bool { return application.Name() == inbox.Name }) {
		applications = append([]app.Application{inbox.Application{}}, applications...)
	}
	if runtime.MemProfileRate == defaultHeapSampleBytes { // GODEBUG or the program may have set another rate.
		runtime.MemProfileRate = heapSampleBytes
	}
	// The first signal stops the command gracefully. A second one ends the process.
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop)
	os.Exit(cli.Run(ctx, &command.Context{Stdin: os.Stdin, Stdout: os.Stdout, Stderr: os.Stderr, Applications: applications}, os.Args[1:]))
}
