package gateway

import (
	"github.com/fallowmere/hopgate/app"
	"github.com/fallowmere/hopgate/internal/inspect"
	"github.com/fallowmere/hopgate/internal/routing"
	"github.com/fallowmere/hopgate/internal/wire"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// messageIDOverhead bounds an encoded message ID without its application's name.
const messageIDOverhead = 20

var errResponseBudget = ir.Errorf(ir.CodeTooLarge, "not run: earlier results of the transaction exceed %d bytes; submit it again", ir.ResponseBudget)

// applyOperations runs operations in order until their results exceed ir.ResponseBudget.
func (g *Gateway) applyOperations(client *registry.Client, operations []ir.Operation, payloadHashes []ir.Hash) []ir.OperationResult {
	results := make([]ir.OperationResult, len(operations))
	size := 0
	for index, operation := range operations {
		if size > ir.ResponseBudget {
			results[index].Err = errResponseBudget
			continue
		}
		results[index] = g.applyOperation(client, operation, payloadHashes[index])
		size += getResultSize(&results[index])
	}
	return results
}

// getResultSize returns the bytes that result counts against ir.ResponseBudget.
func getResultSize(result *ir.OperationResult) int {
	size := len(result.Output) + len(result.Digests)*len(ir.Hash{})
	if result.Err != nil {
		size += min(len(result.Err.Detail), ir.MaxResultSize)
	}
	for _, id := range result.Sent {
		size += len(id.Application) + messageIDOverhead
	}
	return size
}

func (g *Gateway) applyOperation(client *registry.Client, operation ir.Operation, payloadHash ir.Hash) (result ir.OperationResult) {
	switch operation := operation.(type) {
	case *ir.Send:
		result.Sent, result.Err = g.sendForClient(client, operation, payloadHash)
	case *ir.Call:
		result = g.callApplication(client, operation)
	case *ir.Cancel:
		result.Err = g.cancelMessage(client, operation.ID)
	case *ir.Retry:
		result.Err = g.retryMessage(client, operation)
	case *ir.Archive:
		result.Err = g.moveArchiveCursor(client, operation.Index)
	case *ir.DeleteChannel:
		result.Err = g.deleteChannel(client, operation)
	case *ir.DetachArchive:
		result.Err = g.removeArchiveCursor(client)
	case *ir.AdvanceStream:
		result.Err = g.advanceStream(client, operation)
	case *ir.Resolve:
		result.Err = g.resolveMessage(client, operation)
	}
	result.Digests = g.listSentDigests(result.Sent)
	return result
}

func (g *Gateway) sendForClient(client *registry.Client, send *ir.Send, payloadHash ir.Hash) ([]ir.MessageID, *ir.Error) {
	application, err := g.getApplication(send.Application)
	if err != nil {
		return nil, err
	}
	if _, ok := application.handlers.(app.ClientSendable); !ok {
		return nil, ir.Errorf(ir.CodeUnauthorized, "only application %q sends on its streams; use `hopgate call`", send.Application)
	}
	plan := sendPlan{sends: g.clientSends[:0]}
	if _, err := g.planSend(&plan, client.Name, send, payloadHash); err != nil {
		return nil, err
	}
	return g.commitSends(&plan), nil
}

func (g *Gateway) callApplication(client *registry.Client, call *ir.Call) ir.OperationResult {
	application, err := g.getApplication(call.Application)
	if err != nil {
		return ir.OperationResult{Err: err}
	}
	output, sent, handlerErr := g.runHandler(application, ir.MaxCallOutputSize, func(ctx app.Context) ([]byte, error) {
		return application.handlers.OnCall(ctx, app.Call{Sender: client.Name, Administrator: client.Administrator, Input: call.Input})
	})
	if handlerErr != nil {
		return ir.OperationResult{Err: &ir.Error{Code: ir.CodeApplicationError, Detail: handlerErr.Error()}}
	}
	return ir.OperationResult{Sent: sent, Output: output}
}

// findUnsettledMessage returns the stream and the route group of an unsettled message.
func (g *Gateway) findUnsettledMessage(id ir.MessageID) (*outStream, *routeGroup, *ir.Error) {
	stream, err := g.findOutStream(id)
	if err != nil {
		return nil, nil, err
	}
	if verdict := stream.Settled.get(id.Sequence); verdict != 0 {
		return nil, nil, ir.Errorf(ir.CodeAlreadySettled, "%s has its outcome: %s", g.registry.FormatMessageID(id), verdict)
	}
	return stream, stream.findGroup(id.Sequence), nil
}

// findOwnMessage returns an unsettled message that client may cancel or retry.
func (g *Gateway) findOwnMessage(client *registry.Client, id ir.MessageID) (*outStream, *routeGroup, *savedMessage, *ir.Error) {
	stream, group, err := g.findUnsettledMessage(id)
	if err == nil {
		err = g.checkNotSuspended(group, id)
	}
	if err != nil {
		return nil, nil, nil, err
	}
	message := g.loadMessage(stream, id.Sequence)
	if !client.Administrator && client.Name != message.decodeHeader().Sender {
		return nil, nil, nil, ir.Errorf(ir.CodeUnauthorized, "only the sender of %s or an administrator may cancel or retry it",
			g.registry.FormatMessageID(id))
	}
	return stream, group, message, nil
}

// cancelMessage turns this and every later attempt of a message into a cancel attempt.
func (g *Gateway) cancelMessage(client *registry.Client, id ir.MessageID) *ir.Error {
	stream, group, message, err := g.findOwnMessage(client, id)
	if err == nil && stream.Cancelled.CheckedAdd(id.Sequence) && group.NoPath == nil {
		_ = g.attemptForClient(stream, message, group.Route.Path) // the group's retry repeats an attempt that does not fit
	}
	return err
}

func (g *Gateway) retryMessage(client *registry.Client, retry *ir.Retry) *ir.Error {
	stream, group, message, err := g.findOwnMessage(client, retry.ID)
	if err != nil {
		return err
	}
	route, err := group.Route, group.NoPath
	if len(retry.Via) > 0 && !group.IsSettlement {
		request := g.newRouteRequest(stream, group)
		request.Via = retry.Via
		route, err = routing.Find(g.registry, request)
	}
	if err != nil {
		return err
	}
	return g.attemptForClient(stream, message, route.Path)
}

// attemptForClient makes one attempt outside the group's schedule and records it for the status.
func (g *Gateway) attemptForClient(stream *outStream, message *savedMessage, path ir.Path) *ir.Error {
	attempt := g.startAttempt(stream, path)
	if err := g.repeatMessage(stream, message, attempt); err != nil {
		return err
	}
	stream.Requested.Add(message.sequence)
	record := path.Append(encodeFields(attempt.Number, attempt.Height, uint64(attempt.Time)))
	g.store.Set(getMessageKey(prefixLastAttempt, stream.Stream, message.sequence), record)
	return nil
}

// loadRequestedAttempt returns the last attempt that a client asked for, or the zero value.
func (g *Gateway) loadRequestedAttempt(stream *outStream, sequence uint64) inspect.AttemptStatus {
	if !stream.Requested.Contains(sequence) {
		return inspect.AttemptStatus{}
	}
	reader := wire.NewReader(g.store.Get(getMessageKey(prefixLastAttempt, stream.Stream, sequence)))
	attempt := inspect.AttemptStatus{Number: reader.Uint(), Height: reader.Uint(), Time: ir.ReadTime(reader), Path: ir.ReadPath(reader)}
	checkStored(reader.Finish())
	return attempt
}
