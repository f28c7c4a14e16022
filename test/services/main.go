// Command services times the Go SDK's keyed sends, outcome lists, consumer groups and waits on a running network; see docs/reference/performance.md.
package main

import (
	"context"
	"crypto/rand"
	"flag"
	"fmt"
	"log"
	"slices"
	"strconv"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/ir"
)

var (
	directory    = flag.String("dir", ".hopgate", "network directory")
	source       = flag.String("from", "a", "source ledger")
	destination  = flag.String("to", "b", "destination ledger")
	messageCount = flag.Int("count", 100, "number of messages")
	isKeyed      = flag.Bool("keyed", false, "give each message an idempotency key")
	isOrdered    = flag.Bool("ordered", false, "send on 200 ordered channels")
	idleDuration = flag.Duration("idle", 0, "for wait: measure this long instead of waiting for the outcomes")
	groupName    = flag.String("group", "services", "for consume: the consumer group")
	workerCount  = flag.Int("workers", 1, "for consume: number of workers")
	keyPrefix    = rand.Text()
)

func main() {
	flag.Parse()
	sdk, err := client.Open(*directory, client.Options{})
	checkError(err)
	defer sdk.Close()
	ctx := context.Background()
	switch flag.Arg(0) {
	case "produce":
		measureStep("produce", func() { produceMessages(ctx, sdk) })
	case "send":
		measureStep("send", func() { sendConcurrently(ctx, sdk) })
	case "outcomes":
		measureStep("outcomes", func() { countOutcomes(ctx, sdk) })
	case "consume":
		measureStep("consume", func() { consumeEntries(ctx, sdk) })
	case "wait":
		measureWaits(ctx, sdk, produceMessages(ctx, sdk))
	default:
		checkError(fmt.Errorf("the argument is %q, expected produce, send, outcomes, consume or wait", flag.Arg(0)))
	}
}

func checkError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func getCPUTime() time.Duration {
	var usage syscall.Rusage
	checkError(syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func measureStep(name string, run func()) {
	startedAt, cpuBefore := time.Now(), getCPUTime()
	run()
	fmt.Printf("%s: %.3f s, %.3f s of CPU\n", name, time.Since(startedAt).Seconds(), (getCPUTime() - cpuBefore).Seconds())
}

func buildMessage(index int) client.Message {
	message := client.Message{Destination: *destination, Payload: []byte(strconv.Itoa(index)), Ordered: *isOrdered}
	if *isOrdered {
		message.Channel = strconv.Itoa(index % 200)
	}
	if *isKeyed {
		message.IdempotencyKey = keyPrefix + strconv.Itoa(index)
	}
	return message
}

func produceMessages(ctx context.Context, sdk *client.Client) (ids []ir.MessageID) {
	producer, err := sdk.NewProducer(*source)
	checkError(err)
	for index := range *messageCount {
		checkError(producer.Send(ctx, buildMessage(index), func(id ir.MessageID, err error) {
			checkError(err)
			ids = append(ids, id)
		}))
	}
	checkError(producer.Close(ctx))
	return ids
}

func sendConcurrently(ctx context.Context, sdk *client.Client) {
	var group errgroup.Group
	group.SetLimit(10_000)
	for index := range *messageCount {
		group.Go(func() error {
			_, err := sdk.Send(ctx, *source, buildMessage(index))
			return err
		})
	}
	checkError(group.Wait())
}

func countOutcomes(ctx context.Context, sdk *client.Client) {
	count := 0
	checkError(sdk.ListOutcomes(ctx, *source, client.OutcomeFilter{}, "", func(page client.OutcomePage) error {
		count += len(page.Outcomes)
		return nil
	}))
	fmt.Println(count, "outcomes")
}

func consumeEntries(ctx context.Context, sdk *client.Client) {
	var group errgroup.Group
	entryCounts := make([]int, *workerCount)
	for index := range entryCounts {
		group.Go(func() error {
			return sdk.Consume(ctx, *destination, *groupName, client.ConsumeOptions{StopAtEnd: true}, func(client.GroupEntry) error {
				entryCounts[index]++
				return nil
			})
		})
	}
	checkError(group.Wait())
	fmt.Println(entryCounts, "entries by worker")
}

func measureWaits(ctx context.Context, sdk *client.Client, ids []ir.MessageID) {
	var group errgroup.Group
	measureStep("wait", func() {
		for _, id := range ids {
			group.Go(func() error {
				_, err := sdk.WaitForOutcome(ctx, id, nil)
				return err
			})
		}
		if *idleDuration == 0 {
			checkError(group.Wait())
		}
	})
	if *idleDuration == 0 {
		return
	}
	time.Sleep(3 * time.Second)
	measureStep("idle", func() { time.Sleep(*idleDuration) })
	latencies := make([]time.Duration, 11)
	for index := range latencies {
		startedAt := time.Now()
		_, err := sdk.Send(ctx, *source, buildMessage(*messageCount+index))
		checkError(err)
		latencies[index] = time.Since(startedAt)
	}
	slices.Sort(latencies)
	fmt.Println("median send:", latencies[len(latencies)/2])
}
