package chaos

import (
	"context"
	"fmt"
	"slices"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/internal/forge"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// readCount is the number of batches in one outbox query.
const readCount = 64

// capture is a genuine message that waits in the outbox of its path's last link.
type capture struct {
	id ir.MessageID
	// profile is the last link.
	profile *registry.Profile
	// packets has one element per attempt, and batch is the one that holds the first.
	packets []*ir.Packet
	batch   *ir.Delivery
}

func (i *Injector) sendOverPath(ctx context.Context, path []string, payload string) (ir.MessageID, error) {
	return i.client.Send(ctx, path[0], client.Message{Destination: path[len(path)-1], Path: path, Payload: []byte(payload)})
}

// sendFiller sends a message whose only purpose is a batch on the link of profile.
func (i *Injector) sendFiller(ctx context.Context, profile *registry.Profile) (ir.MessageID, error) {
	return i.sendOverPath(ctx, []string{profile.From.Name, profile.To.Name}, "filler message")
}

// captureMessage sends a message over path, whose last link the caller has halted, and returns
// attemptCount attempts of it.
func (i *Injector) captureMessage(ctx context.Context, path []string, attemptCount int) (*capture, error) {
	profiles, err := i.listProfiles(path[len(path)-2], path[len(path)-1])
	if err != nil {
		return nil, err
	}
	// next is the first unread sequence of each link, of which routing chooses one.
	next := make([]uint64, len(profiles))
	for index, profile := range profiles {
		inbound, err := i.getInbound(ctx, profile.ID)
		if err != nil {
			return nil, err
		}
		next[index] = inbound.Admitted + 1
	}
	captured := &capture{}
	if captured.id, err = i.sendOverPath(ctx, path, "genuine message"); err != nil {
		return nil, err
	}
	for range attemptCount - 1 {
		if err := i.client.Retry(ctx, captured.id, path); err != nil {
			return nil, err
		}
	}
	description := fmt.Sprintf("%d attempts of %s reach the last link", attemptCount, i.registry.FormatMessageID(captured.id))
	return captured, waitUntil(ctx, description, func() (bool, error) {
		for index, profile := range profiles {
			inbound, err := i.getInbound(ctx, profile.ID)
			if err != nil {
				return false, err
			}
			batches, err := i.readBatches(ctx, profile.ID, max(next[index], inbound.Admitted+1), readCount)
			if err != nil {
				return false, err
			}
			for _, batch := range batches {
				next[index] = batch.Sequence + 1
				if err := captured.addPackets(i.registry, batch); err != nil {
					return false, err
				}
			}
		}
		return len(captured.packets) >= attemptCount, nil
	})
}

// addPackets adds the attempts of the captured message in batch.
func (c *capture) addPackets(current *registry.Registry, batch *ir.Delivery) error {
	packets, err := ir.DecodeBundle(current.Network(), batch.Body)
	for _, packet := range packets {
		if header, err := ir.DecodeHeader(packet.Header); err != nil || header.ID != c.id || packet.Attempt.Kind != ir.KindDeliver {
			continue
		}
		c.packets = append(c.packets, packet)
		if c.batch == nil {
			c.batch, c.profile = batch, current.GetProfile(batch.Link)
		}
	}
	return err
}

func getPosition(batch *ir.Delivery) forge.Position {
	return forge.Position{Sequence: batch.Sequence, Height: batch.Checkpoint.Height, Time: batch.Checkpoint.Time}
}

// findNextPosition returns the position of the honest batch that the receiver of a halted link
// expects next. If the sender has none, it sends a filler message, whose ID it also returns. A forged
// batch at this position agrees with the sender's other checkpoints, so it does not freeze the link.
func (i *Injector) findNextPosition(ctx context.Context, profile *registry.Profile) (position forge.Position, fillers []ir.MessageID, err error) {
	err = waitUntil(ctx, i.registry.FormatLink(profile.ID)+" has a waiting batch", func() (bool, error) {
		inbound, err := i.getInbound(ctx, profile.ID)
		if err != nil {
			return false, err
		}
		batches, err := i.readBatches(ctx, profile.ID, inbound.Admitted+1, 1)
		if len(batches) > 0 {
			position = getPosition(batches[0])
		} else if err == nil {
			var id ir.MessageID
			if id, err = i.sendFiller(ctx, profile); err == nil {
				fillers = append(fillers, id)
			}
		}
		return len(batches) > 0, err
	})
	return position, fillers, err
}

// waitForExecution fails unless each of ids executes.
func (i *Injector) waitForExecution(ctx context.Context, ids ...ir.MessageID) error {
	for _, id := range ids {
		if err := waitUntil(ctx, i.registry.FormatMessageID(id)+" has an outcome", func() (bool, error) {
			status, err := i.client.GetStatus(ctx, id)
			if err == nil && status.State == client.StateFailed {
				return false, fmt.Errorf("%w: the genuine message %s failed: %s", ErrViolation, status.ID, status.Reason)
			}
			return err == nil && status.State == client.StateExecuted, nil
		}); err != nil {
			return err
		}
	}
	return nil
}

// refusalLog reads a ledger's refusals from some point on.
type refusalLog struct {
	client *client.Client
	ledger string
	after  uint64
}

// readEntries returns the entries since the last call.
func (l *refusalLog) readEntries(ctx context.Context) ([]client.Refusal, error) {
	refusals, err := l.client.ListRefusals(ctx, l.ledger, l.after)
	if len(refusals) > 0 {
		l.after = refusals[len(refusals)-1].Index
	}
	return refusals, err
}

// skipEntries marks the present entries as read.
func (l *refusalLog) skipEntries(ctx context.Context) error {
	return waitUntil(ctx, l.ledger+" lists its refusals", func() (bool, error) {
		_, err := l.readEntries(ctx)
		return true, err
	})
}

// waitForEntry returns the first unread entry with code on either direction of profile.
func (l *refusalLog) waitForEntry(ctx context.Context, code ir.Code, profile *registry.Profile) (entry client.Refusal, err error) {
	err = waitUntil(ctx, fmt.Sprintf("%s logs a refusal with code %s", l.ledger, code), func() (bool, error) {
		refusals, err := l.readEntries(ctx)
		index := slices.IndexFunc(refusals, func(refusal client.Refusal) bool {
			return refusal.Code == code && refusal.Link != nil && (refusal.Link.From == profile.From.Name || refusal.Link.To == profile.From.Name)
		})
		if index >= 0 {
			entry = refusals[index]
		}
		return index >= 0, err
	})
	return entry, err
}
