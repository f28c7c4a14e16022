// Command payments is the service of docs/guide/services.md. It sends payments from the ledger alpha to the ledger beta,
// records their outcomes, and credits them to accounts. Each of its processes may be killed at any time.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/signal"
	"syscall"

	"github.com/fallowmere/hopgate/client"
)

const source, destination = "alpha", "beta"

var (
	networkDirectory = flag.String("dir", ".hopgate", "network directory, or a client's bundle")
	storeDirectory   = flag.String("store", "payments-store", "directory of the service's data")
	workerTimeout    = flag.Duration("worker-timeout", client.DefaultWorkerTimeout, "silence after which another worker takes over")
)

func main() {
	flag.Parse()
	if err := runRole(flag.Args()); err != nil && !errors.Is(err, context.Canceled) {
		log.Fatal(err)
	}
}

func runRole(arguments []string) error {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	sdk, err := client.Open(*networkDirectory, client.Options{})
	if err != nil {
		return err
	}
	defer sdk.Close()
	switch {
	case len(arguments) == 2 && arguments[0] == "send":
		payments, err := readPayments(arguments[1])
		if err != nil {
			return err
		}
		return sendPayments(ctx, sdk, *storeDirectory, payments)
	case len(arguments) == 1 && arguments[0] == "follow":
		return recordOutcomes(ctx, sdk, *storeDirectory)
	case len(arguments) == 1 && arguments[0] == "work":
		return creditAccounts(ctx, sdk, *storeDirectory, *workerTimeout)
	}
	return fmt.Errorf("the arguments are %q, expected `send FILE`, `follow` or `work`", arguments)
}
