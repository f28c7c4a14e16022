package gateway

import (
	"encoding/binary"
	"slices"
	"sort"

	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/ir"
)

// stalledChannel is a destination's index of one channel's early messages. It has keys only while there are any.
type stalledChannel struct {
	store statemachine.Store
	// name is the result of encodeChannel.
	name []byte
}

// earlyPage has the early messages among earlyPageLength consecutive channel sequences, so that a channel
// which is behind reads the database once per page. Its entries are sorted, and consist of the channel sequence
// modulo earlyPageLength (1 byte), the stream sequence (8) and that of the predecessor (8).
type earlyPage []byte

const earlyPageLength, earlyEntrySize = 32, 17

// findEntry returns the offset at which the entry of channelSequence is or belongs, and the offset after it.
func (p earlyPage) findEntry(channelSequence uint64) (start, end int) {
	slot := int(channelSequence % earlyPageLength)
	index, isFound := sort.Find(len(p)/earlyEntrySize, func(index int) int {
		return slot - int(p[index*earlyEntrySize])
	})
	if start = index * earlyEntrySize; isFound {
		return start, start + earlyEntrySize
	}
	return start, start
}

func (p earlyPage) readEntry(start int) (sequence, predecessor uint64) {
	return binary.BigEndian.Uint64(p[start+1:]), binary.BigEndian.Uint64(p[start+9:])
}

func (c stalledChannel) loadPage(channelSequence uint64) (key []byte, page earlyPage) {
	key = appendOrdered(addPrefix(prefixEarlyPage, c.name), channelSequence/earlyPageLength)
	return key, c.store.Get(key)
}

// addMessage indexes an early message. since applies only if it is the channel's first. It replaces the entry of
// a forged or rolled-back message with the same channel sequence.
func (c stalledChannel) addMessage(header *ir.Header, since ir.Time) {
	key, count, stalledSince := addPrefix(prefixStall, c.name), uint64(0), uint64(since)
	decodeFields(c.store.Get(key), &count, &stalledSince)
	c.store.Set(key, encodeFields(count+1, stalledSince))

	key, page := c.loadPage(header.ChannelSequence)
	start, end := page.findEntry(header.ChannelSequence)
	entry := append(make([]byte, 0, earlyEntrySize), byte(header.ChannelSequence%earlyPageLength))
	entry = appendOrdered(appendOrdered(entry, header.ID.Sequence), header.Extension.Predecessor)
	c.store.Set(key, slices.Concat(page[:start], entry, page[end:]))
}

// removeMessage undoes addMessage, and returns since when the channel has had early messages.
func (c stalledChannel) removeMessage(header *ir.Header) ir.Time {
	var count, stalledSince uint64
	key := addPrefix(prefixStall, c.name)
	if decodeFields(c.store.Get(key), &count, &stalledSince); count > 1 {
		c.store.Set(key, encodeFields(count-1, stalledSince))
	} else {
		c.store.Delete(key)
	}
	key, page := c.loadPage(header.ChannelSequence)
	if start, end := page.findEntry(header.ChannelSequence); start < end {
		switch sequence, _ := page.readEntry(start); {
		case sequence != header.ID.Sequence:
		case len(page) == earlyEntrySize:
			c.store.Delete(key)
		default:
			c.store.Set(key, slices.Concat(page[:start], page[end:]))
		}
	}
	return ir.Time(stalledSince)
}

// findSuccessor returns the sequence of the early message that follows the one with header.
func (c stalledChannel) findSuccessor(header *ir.Header) (successor uint64, ok bool) {
	_, page := c.loadPage(header.ChannelSequence + 1)
	start, end := page.findEntry(header.ChannelSequence + 1)
	if start == end {
		return 0, false
	}
	successor, predecessor := page.readEntry(start)
	return successor, predecessor == header.ID.Sequence
}

// findGap returns the stream sequence and the channel sequence of the first early message's predecessor.
func (c stalledChannel) findGap() (blocker, channelSequence uint64) {
	prefix := addPrefix(prefixEarlyPage, c.name)
	c.store.Scan(prefix, getPrefixEnd(prefix), func(key, page []byte) bool {
		_, blocker = earlyPage(page).readEntry(0)
		channelSequence = binary.BigEndian.Uint64(key[len(prefix):])*earlyPageLength + uint64(page[0]) - 1
		return false
	})
	return blocker, channelSequence
}
