package producers

import (
	"slices"

	"github.com/fallowmere/hopgate/internal/gateway/persist"
	"github.com/fallowmere/hopgate/internal/wire"
	"github.com/fallowmere/hopgate/ir"
)

// A producer's first maxChannelFences fences each cover a channel, and the next maxStreamFences each a stream. One
// more fence covers all of its channels, and one with linkShareFenceCode all of its sends. From rules version 5 on, only
// fences with that code cover more than a channel: see transactionFences.
const (
	maxChannelFences = 64
	maxStreamFences  = 64
	// maxFences includes the entry with overflowMarkerCode.
	maxFences = maxChannelFences + maxStreamFences + 3
)

// linkShareFenceCode marks the fence of a refusal by a link's share. It covers the whole stream, including unordered
// sends, so that the producer's repeats get their IDs in the original order.
const linkShareFenceCode ir.Code = "link_share"

// permanentFenceCode marks the fence of a permanent refusal until it has refused a send. That send may be valid, so
// it gets a transient refusal, which the fence then stands for: a producer may ignore a permanent one.
const permanentFenceCode ir.Code = "permanent"

var errLinkShareFence = ir.Errorf(ir.CodeRateLimited,
	ir.LinkSharePrefix+"an earlier message was refused; send that one again first")

// channelFence keeps a producer's ordered messages from skipping a refused one. It refuses those that were signed
// before the producer had that refusal: it lasts until a transaction acknowledges sequence.
type channelFence struct {
	// channel is the result of encodeFencedChannel or encodeFencedStream, or empty for all channels.
	channel  string
	sequence uint64
	code     ir.Code
}

type channelFences []channelFence

func encodeFencedChannel(send *ir.Send) string {
	stream := ir.Stream{Destination: send.Destination, Application: send.Application}
	return string(persist.EncodeChannel(stream, "", send.Channel))
}

// encodeFencedStream returns a proper prefix of encodeFencedChannel(send), so it equals no channel's encoding.
func encodeFencedStream(send *ir.Send) string {
	stream := ir.Stream{Destination: send.Destination, Application: send.Application}
	return string(stream.Append(nil))
}

func (f *channelFences) removeAcknowledged(acknowledged uint64) {
	*f = slices.DeleteFunc(*f, func(fence channelFence) bool { return fence.sequence <= acknowledged })
}

// checkOperation refuses a send, of the transaction with sequence, with the code of the first fence that covers it.
func (f *channelFences) checkOperation(operation ir.Operation, sequence uint64) *ir.Error {
	send, isSend := operation.(*ir.Send)
	if len(*f) == 0 || !isSend {
		return nil
	}
	channel, stream := encodeFencedChannel(send), encodeFencedStream(send)
	for index := range *f {
		switch fence := &(*f)[index]; {
		case fence.channel != channel && fence.channel != stream && fence.channel != "":
		case fence.code == linkShareFenceCode:
			return errLinkShareFence
		case send.Ordered:
			return fence.refuseOrderedSend(sequence)
		}
	}
	return nil
}

// refuseOrderedSend returns the refusal of a send that f covers, of the transaction with sequence.
func (f *channelFence) refuseOrderedSend(sequence uint64) *ir.Error {
	if f.code == permanentFenceCode {
		f.code, f.sequence = ir.CodePaused, sequence
	}
	return ir.Errorf(f.code, ir.NotRunPrefix+"an earlier ordered message was refused; send that one again first")
}

// newFence returns the fence, without its channel, of a refusal in the transaction with sequence.
func newFence(sequence uint64, refusal *ir.Error) channelFence {
	fence := channelFence{sequence: sequence, code: refusal.Code}
	if refusal.IsLinkShareRefusal() {
		fence.code = linkShareFenceCode
	} else if !refusal.StopsOrderedChannel() {
		fence.code = permanentFenceCode
	}
	return fence
}

// addFence adds fence for the channel of send, or for more if f is full.
func (f *channelFences) addFence(fence channelFence, send *ir.Send) {
	if len(*f) < maxChannelFences && fence.code != linkShareFenceCode {
		fence.channel = encodeFencedChannel(send)
	} else if len(*f) < maxChannelFences+maxStreamFences {
		fence.channel = encodeFencedStream(send)
	}
	*f = append(*f, fence)
}

func appendChannelFences(buffer []byte, fences channelFences) []byte {
	for _, fence := range fences {
		buffer = wire.AppendBytes(wire.AppendUint(wire.AppendBytes(buffer, fence.channel), fence.sequence), fence.code)
	}
	return buffer
}

// readChannelFences reads the rest of a producer's record.
func readChannelFences(reader *wire.Reader) (fences channelFences) {
	for reader.Remaining() > 0 && len(fences) < maxFences {
		fences = append(fences, channelFence{
			channel: string(reader.Blob()), sequence: reader.Uint(), code: ir.Code(ir.ReadName(reader)),
		})
	}
	return fences
}
