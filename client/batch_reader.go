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
	// maxReadBatchLength is the limit of GetDestinationStatuses and of GetSettlements.
	maxReadBatchLength = 256
	maxReadBatchCount  = 2
)

// batchReader combines concurrent reads about the messages of one stream.
type batchReader[Response any] struct {
	// readBatch returns one response per query, or fails.
	readBatch func(queries []messageQuery) ([]*Response, error)

	mutex       sync.Mutex
	queue       []batchedRead[Response]
	workerCount int
}

type batchedRead[Response any] struct {
	query    messageQuery
	response chan *Response
}

func (c *Client) readDecisions(queries []messageQuery) ([]*hopgatev1.GetDestinationStatusResponse, error) {
	request := &hopgatev1.GetDestinationStatusesRequest{}
	for _, query := range queries {
		request.Requests = append(request.Requests, &hopgatev1.GetDestinationStatusRequest{Id: query.text, Digest: query.digest})
	}
	response, err := read(c.lifetime, c, queries[0].id.Destination, service.GetDestinationStatuses, request)
	return response.GetStatuses(), err
}

func (c *Client) readSettlements(ctx context.Context, queries []messageQuery) ([]*hopgatev1.Settlement, error) {
	request := &hopgatev1.GetSettlementsRequest{}
	for _, query := range queries {
		request.Ids = append(request.Ids, query.text)
	}
	response, err := read(ctx, c, queries[0].id.Source, service.GetSettlements, request)
	if err == nil && len(response.Settlements) != len(queries) {
		return nil, ir.Errorf(ir.CodeInternal, "the response has %d settlements, expected %d", len(response.Settlements), len(queries))
	}
	return response.GetSettlements(), err
}

// readMessage returns the response for query, or nil after any error.
func (r *batchReader[Response]) readMessage(ctx context.Context, query messageQuery) *Response {
	queued := batchedRead[Response]{query: query, response: make(chan *Response, 1)}
	r.mutex.Lock()
	if r.queue = append(r.queue, queued); r.workerCount < maxReadBatchCount {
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
func (r *batchReader[Response]) takeQueue() (reads []batchedRead[Response]) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if reads, r.queue = r.queue, nil; len(reads) == 0 {
		r.workerCount--
	}
	return reads
}

func (r *batchReader[Response]) runWorker() {
	for reads := r.takeQueue(); len(reads) > 0; reads = r.takeQueue() {
		// In the order of their sequences, the replica decodes each history record once.
		slices.SortFunc(reads, func(a, b batchedRead[Response]) int { return cmp.Compare(a.query.id.Sequence, b.query.id.Sequence) })
		var err error
		for batch := range slices.Chunk(reads, maxReadBatchLength) {
			queries := make([]messageQuery, len(batch))
			for index, queued := range batch {
				queries[index] = queued.query
			}
			var responses []*Response
			if err == nil {
				responses, err = r.readBatch(queries)
			}
			for index, queued := range batch {
				if len(responses) == len(batch) {
					queued.response <- responses[index]
				}
				close(queued.response)
			}
		}
	}
}
