package client

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"github.com/fallowmere/hopgate/ir"
	hopgatev1 "github.com/fallowmere/hopgate/proto/hopgate/v1"
)

const (
	// maxDecisionBatchLength is the limit of GetDestinationStatuses.
	maxDecisionBatchLength = 256
	maxDecisionBatches     = 2
)

// decisionReader combines concurrent reads of one stream's destination into calls of GetDestinationStatuses.
type decisionReader struct {
	client      *Client
	destination ir.LedgerID

	mutex       sync.Mutex
	queue       []decisionRead
	workerCount int
}

type decisionRead struct {
	sequence uint64
	request  *hopgatev1.GetDestinationStatusRequest
	response chan *hopgatev1.GetDestinationStatusResponse
}

// readDecision returns the destination's status of the message, or nil after any error.
func (r *decisionReader) readDecision(ctx context.Context, query messageQuery) *hopgatev1.GetDestinationStatusResponse {
	queued := decisionRead{
		sequence: query.id.Sequence, request: &hopgatev1.GetDestinationStatusRequest{Id: query.text, Digest: query.digest},
		response: make(chan *hopgatev1.GetDestinationStatusResponse, 1),
	}
	r.mutex.Lock()
	if r.queue = append(r.queue, queued); r.workerCount < maxDecisionBatches {
		r.workerCount++
		go r.runWorker()
	}
	r.mutex.Unlock()
	select {
	case response := <-queued.response:
		return response
	case <-ctx.Done():
		return nil
	}
}

// takeQueue ends the calling worker if it returns no read.
func (r *decisionReader) takeQueue() (reads []decisionRead) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if reads, r.queue = r.queue, nil; len(reads) == 0 {
		r.workerCount--
	}
	return reads
}

func (r *decisionReader) runWorker() {
	for reads := r.takeQueue(); len(reads) > 0; reads = r.takeQueue() {
		// In the order of their sequences, the replica decodes each history record once.
		slices.SortFunc(reads, func(a, b decisionRead) int { return cmp.Compare(a.sequence, b.sequence) })
		var err error
		for batch := range slices.Chunk(reads, maxDecisionBatchLength) {
			request := &hopgatev1.GetDestinationStatusesRequest{}
			for _, queued := range batch {
				request.Requests = append(request.Requests, queued.request)
			}
			var response *hopgatev1.GetDestinationStatusesResponse
			if err == nil {
				response, err = read(r.client.lifetime, r.client, r.destination, service.GetDestinationStatuses, request)
			}
			for index, queued := range batch {
				if len(response.GetStatuses()) == len(batch) {
					queued.response <- response.Statuses[index]
				}
				close(queued.response)
			}
		}
	}
}
