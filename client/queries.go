package client

import (
	"bytes"
	"context"
	"crypto/sha256"
	"math"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/fallowmere/hopgate/internal/wire"
	"github.com/fallowmere/hopgate/ir"
	hopgatev1 "github.com/fallowmere/hopgate/proto/hopgate/v1"
)

// Query runs an application's Query handler on the final state of the ledger called ledgerName.
func (c *Client) Query(ctx context.Context, ledgerName, application string, request []byte) ([]byte, error) {
	if err := checkText("application", application); err != nil {
		return nil, err
	}
	// A hedged request can outlive this call.
	query := &hopgatev1.QueryRequest{Application: application, Request: bytes.Clone(request)}
	response, err := readByName(ctx, c, ledgerName, service.Query, query)
	return response.GetResponse(), err
}

// CertifyHistory returns a certificate for the checkpoint of the history record at index, and the
// signed revisions that a proof from that record needs. The caller must not change their bytes.
func (c *Client) CertifyHistory(ctx context.Context, ledgerName string, index uint64) (certificate ir.Quorum, revisions [][]byte, err error) {
	known := c.Registry().Revisions()
	request := &hopgatev1.CertifyHistoryRequest{Index: index, KnownRevision: uint64(len(known))}
	if len(known) > 0 {
		hash := sha256.Sum256(known[len(known)-1])
		request.KnownRevisionHash = hash[:]
	}
	response, err := readByName(ctx, c, ledgerName, service.CertifyHistory, request)
	if err != nil {
		return ir.Quorum{}, nil, err
	}
	if response.OmittedCount > request.KnownRevision {
		return ir.Quorum{}, nil, ir.Errorf(ir.CodeMalformed, "the response omits %d revisions, expected at most %d", response.OmittedCount, len(known))
	}
	certificate, err = ir.DecodeQuorum(response.Certificate)
	return certificate, slices.Concat(known[:response.OmittedCount], response.Revisions), err
}

// LogBounds says that a log retains the records from First to Next - 1. Following the log after
// Next - 1 yields only new records.
type LogBounds struct {
	First, Next uint64
	// PrunedCheckpoint is that of the history's record First - 1. It is zero if there is no such record, or if that
	// record precedes rules version 4.
	PrunedCheckpoint ir.Checkpoint
}

// GetLogBounds returns the bounds of a log of the ledger called ledgerName.
func (c *Client) GetLogBounds(ctx context.Context, ledgerName string, log Log) (LogBounds, error) {
	response, err := readByName(ctx, c, ledgerName, service.GetLogBounds, &hopgatev1.GetLogBoundsRequest{Log: log})
	bounds := LogBounds{First: response.GetFirst(), Next: response.GetNext()}
	if encoded := response.GetPrunedCheckpoint(); len(encoded) > 0 {
		reader := wire.NewReader(encoded)
		bounds.PrunedCheckpoint, err = ir.ReadCheckpoint(reader), reader.Finish()
	}
	return bounds, err
}

// Overview is the state of a ledger's links, streams and channels.
type Overview = hopgatev1.GetOverviewResponse

// GetOverview returns the overview of the ledger called ledgerName. It has the first 1,000 stalled and closed
// channels, and a NextChannelToken if there are more.
func (c *Client) GetOverview(ctx context.Context, ledgerName string) (*Overview, error) {
	return readByName(ctx, c, ledgerName, service.GetOverview, &hopgatev1.GetOverviewRequest{})
}

// channelPageLength is the number of channels of one kind from which an overview may lack some.
const channelPageLength = 1000

// CompleteChannels appends the stalled and closed channels that overview lacks. After an error, overview has those
// that were read.
func (c *Client) CompleteChannels(ctx context.Context, overview *Overview) error {
	return c.AppendChannels(ctx, overview, math.MaxInt)
}

// AppendChannels is CompleteChannels, but ends with the page that brings the closed channels to maxClosedCount. They
// follow the stalled ones. The NextChannelToken of overview is then set if there are more.
func (c *Client) AppendChannels(ctx context.Context, overview *Overview, maxClosedCount int) error {
	// A replica without ListChannels truncates its overview and sets no token, so a full page is read again.
	mayLackToken := max(len(overview.GetStalledChannels()), len(overview.GetClosedChannels())) >= channelPageLength
	for ; mayLackToken || len(overview.GetNextChannelToken()) > 0 && len(overview.ClosedChannels) < maxClosedCount; mayLackToken = false {
		request := &hopgatev1.ListChannelsRequest{PageToken: overview.NextChannelToken}
		page, err := readByName(ctx, c, overview.Ledger, service.ListChannels, request)
		if err != nil {
			return err
		}
		if len(request.PageToken) == 0 {
			overview.StalledChannels, overview.ClosedChannels = nil, nil
		}
		overview.StalledChannels = append(overview.StalledChannels, page.StalledChannels...)
		overview.ClosedChannels = append(overview.ClosedChannels, page.ClosedChannels...)
		overview.NextChannelToken = page.NextChannelToken
	}
	return nil
}

// Refusal is an entry of a ledger's log of refused evidence.
type Refusal struct {
	Index  uint64    `json:"index"`
	Height uint64    `json:"height"`
	Time   time.Time `json:"time"`
	Code   ir.Code   `json:"code"`
	Detail string    `json:"detail"`
	// Link is nil, ID (the claimed identity) empty and Hop 0 if they cannot be told.
	Link *Link  `json:"link"`
	ID   string `json:"id"`
	Hop  int    `json:"hop"`
	// Count is the number of refusals that the entry stands for.
	Count uint64 `json:"count"`
}

// ListRefusals returns all retained refusals with an index above after.
func (c *Client) ListRefusals(ctx context.Context, ledgerName string, after uint64) (refusals []Refusal, err error) {
	for {
		response, err := readByName(ctx, c, ledgerName, service.ListRefusals, &hopgatev1.ListRefusalsRequest{After: after})
		if err != nil {
			return nil, err
		}
		for _, entry := range response.Refusals {
			refusal := Refusal{
				Index: entry.Index, Height: entry.Height, Time: convertTime(entry.Time), ID: entry.ClaimedId, Count: entry.Count,
				Code: ir.Code(entry.Error.GetCode()), Detail: entry.Error.GetDetail(), Hop: int(entry.Error.GetHop()),
			}
			if entry.Link != nil {
				refusal.Link = new(convertLink(entry.Link))
			}
			refusals, after = append(refusals, refusal), entry.Index
		}
		if len(response.Refusals) < maxPageLength {
			return refusals, nil
		}
	}
}

// maxPageLength is the length of a full page of a list.
const maxPageLength = 1000

// ReplicaStatus is one replica's own view. If Err is set, only Name is set besides.
type ReplicaStatus struct {
	Name string
	Err  error
	// Leader is the name of the leader that the replica knows, or empty.
	Leader               string
	IsLeader, Recovering bool
	Height               uint64
	// ApplyLag is how long the oldest block that the replica has not applied has been final.
	ApplyLag time.Duration
	// CongestedQueues is set on a leader.
	CongestedQueues []CongestedQueue
}

// ListReplicas asks every replica of the ledger called ledgerName for its status, in parallel.
func (c *Client) ListReplicas(ctx context.Context, ledgerName string) ([]ReplicaStatus, error) {
	ledger, err := c.resolveLedger(ctx, ledgerName)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, c.config.RequestTimeout)
	defer cancel()
	replicas := c.getReplicas(ledger)
	statuses := make([]ReplicaStatus, len(replicas.endpoints))
	var group sync.WaitGroup
	for index, replica := range replicas.endpoints {
		group.Go(func() {
			response, err := replica.service.GetReplicaStatus(ctx, connect.NewRequest(&hopgatev1.GetReplicaStatusRequest{}))
			if err != nil {
				statuses[index] = ReplicaStatus{Name: replica.name, Err: convertError(replica, err).cause}
				return
			}
			status := response.Msg
			if status.IsLeader {
				replicas.observeLeader(replica.name)
			}
			statuses[index] = ReplicaStatus{
				Name:       replica.name,
				Err:        nil,
				Leader:     status.Leader,
				IsLeader:   status.IsLeader,
				Recovering: status.Recovering,
				Height:     status.Height,
				ApplyLag:   ir.Duration(status.ApplyLagMs).Std(),
			}
			statuses[index].CongestedQueues = convertCongestedQueues(status.CongestedQueues)
		})
	}
	group.Wait()
	hasAnswer := slices.ContainsFunc(statuses, func(status ReplicaStatus) bool { return status.Err == nil })
	if !hasAnswer && c.discoverMove(ctx, replicas) {
		return c.ListReplicas(ctx, ledgerName)
	}
	return statuses, nil
}

// convertTime returns the zero time for nil.
func convertTime(timestamp *timestamppb.Timestamp) time.Time {
	if timestamp == nil {
		return time.Time{}
	}
	return timestamp.AsTime()
}
