package client

import (
	"cmp"
	"context"

	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// Channel names an ordered channel of a source.
type Channel struct {
	Destination string
	// Application is as in Message.
	Application string
	// Sender is a client's name, or empty for a channel of the application's own messages.
	Sender, Name string
}

// DeleteChannel removes a closed channel of the ledger called source once its messages have settled.
// The channel then no longer counts against its owner, and its name can be used again.
func (c *Client) DeleteChannel(ctx context.Context, source string, channel Channel) error {
	ledger, err := c.resolveLedger(ctx, source)
	if err := cmp.Or(err, checkText("application", channel.Application), checkText("sender", channel.Sender),
		checkText("channel", channel.Name)); err != nil {
		return err
	}
	destination, err := resolve(ctx, c, func(current *registry.Registry) (ir.LedgerID, error) {
		return current.ResolveLedger(channel.Destination)
	}, ledger)
	if err != nil {
		return err
	}
	_, err = c.execute(ctx, ledger, &ir.DeleteChannel{
		Destination: destination, Application: cmp.Or(channel.Application, DefaultApplication),
		Sender: channel.Sender, Channel: channel.Name,
	})
	return err
}
