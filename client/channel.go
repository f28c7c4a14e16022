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
	key, err := c.resolveChannel(ctx, source, channel)
	if err == nil {
		_, err = c.execute(ctx, key.Source, &ir.DeleteChannel{
			Destination: key.Destination, Application: key.Application, Sender: channel.Sender, Channel: key.name,
		})
	}
	return err
}

// ResumeChannel makes an ordered channel of this client, from the ledger called source, accept messages again after a
// gap: a message of unknown fate that the channel may lack. Check that message first, and send it again afterwards if it
// is missing. It also resumes the channel for each Producer that has reported all of the channel's messages.
// channel.Sender may be empty. The call changes only the state of this Client.
func (c *Client) ResumeChannel(ctx context.Context, source string, channel Channel) error {
	if channel.Sender != "" && channel.Sender != c.Name() {
		return ir.Errorf(ir.CodeInvalidArgument, "the channel's Sender is %q, expected this client, %q", channel.Sender, c.Name())
	}
	key, err := c.resolveChannel(ctx, source, channel)
	if err == nil {
		c.channels.updateChannel(key, (*channelEntry).Resume)
	}
	return err
}

func (c *Client) resolveChannel(ctx context.Context, source string, channel Channel) (channelKey, error) {
	ledger, err := c.resolveLedger(ctx, source)
	if err := cmp.Or(err, checkText("application", channel.Application), checkText("sender", channel.Sender),
		checkText("channel", channel.Name)); err != nil {
		return channelKey{}, err
	}
	destination, err := resolve(ctx, c, func(current *registry.Registry) (ir.LedgerID, error) {
		return current.ResolveLedger(channel.Destination)
	}, ledger)
	stream := ir.Stream{Source: ledger, Destination: destination, Application: cmp.Or(channel.Application, DefaultApplication)}
	return channelKey{Stream: stream, name: channel.Name}, err
}
