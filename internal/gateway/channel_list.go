package gateway

import (
	"bytes"
	"slices"

	"github.com/fallowmere/hopgate/internal/gateway/persist"
	"github.com/fallowmere/hopgate/internal/inspect"
	"github.com/fallowmere/hopgate/ir"
)

// channelPageLength bounds the time for which a page of channels delays the ledger's blocks.
const channelPageLength = 1000

// listedChannelPrefixes has the key prefixes of the listed channels, in the order of the list.
var listedChannelPrefixes = []byte{persist.PrefixStall, persist.PrefixStalled, persist.PrefixClosedChannel}

// ListChannels implements inspect.Gateway. A token is the key at which its page starts.
func (g *Gateway) ListChannels(token []byte) (inspect.ChannelPage, *ir.Error) {
	if len(token) > 0 && !slices.Contains(listedChannelPrefixes, token[0]) {
		return inspect.ChannelPage{}, ir.Errorf(ir.CodeInvalidArgument, "page_token is not a next_channel_token")
	}
	return g.readChannelPage(token), nil
}

func (g *Gateway) readChannelPage(token []byte) (page inspect.ChannelPage) {
	for _, key := range g.listChannelKeys(token, channelPageLength+1) {
		switch prefix, name := key[0], key[1:]; {
		case len(page.StalledChannels)+len(page.ClosedChannels) == channelPageLength:
			page.NextChannelToken = key
		case prefix == persist.PrefixStall:
			page.StalledChannels = append(page.StalledChannels, g.destination.DescribeStalledChannel(name))
		case prefix == persist.PrefixStalled:
			page.StalledChannels = append(page.StalledChannels, g.destination.DescribeChannelV1(name))
		default:
			page.ClosedChannels = append(page.ClosedChannels, g.source.DescribeClosedChannel(name))
		}
	}
	return page
}

// listChannelKeys returns up to limit keys of listed channels, from the key first on, or from the start if that is empty.
func (g *Gateway) listChannelKeys(first []byte, limit int) (keys [][]byte) {
	prefixes := listedChannelPrefixes
	if len(first) > 0 {
		prefixes = prefixes[slices.Index(prefixes, first[0]):]
	}
	for _, prefix := range prefixes {
		start := []byte{prefix}
		if bytes.HasPrefix(first, start) {
			start = first
		}
		if keys = persist.AppendKeys(keys, g.block.Store, start, limit); len(keys) == limit {
			break
		}
	}
	return keys
}
