// Command smallinboxtest is hopgate with an inbox that is full once it holds 1 KiB, and that fails for
// the payload "fail".
package main

import (
	"errors"

	"github.com/fallowmere/hopgate"
	"github.com/fallowmere/hopgate/app"
	"github.com/fallowmere/hopgate/apps/inbox"
)

type smallInbox struct{ inbox.Application }

func (a smallInbox) OnMessage(ctx app.Context, message app.Message) ([]byte, error) {
	if string(message.Payload) == "fail" {
		return nil, errors.New("requested error")
	}
	return a.Application.OnMessage(scaledContext{ctx}, message)
}

// scaledContext overstates the size of the queue, so that the production handler meets its own quota.
type scaledContext struct{ app.Context }

func (c scaledContext) Queue() app.QueueReader { return scaledQueue{c.Context.Queue()} }

type scaledQueue struct{ app.QueueReader }

func (q scaledQueue) Size() uint64 { return q.QueueReader.Size() * (inbox.QuotaBytes >> 10) }

func main() { hopgate.Main(smallInbox{}) }
