package node

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/fallowmere/hopgate/internal/actor"
	"github.com/fallowmere/hopgate/internal/netdir"
)

// maxShapedBytes bounds the waiting frames of one sender, as its transport's queue would.
const maxShapedBytes = 2 * actor.MaxFrameSize

// frameShaper injects the loss, the delay and the bandwidth of a netdir.Degradation into the frames that a process receives.
// The senders share the bandwidth equally, as TCP connections do.
type frameShaper struct {
	actor.Actor
	env         actor.Environment
	degradation *atomic.Pointer[netdir.Degradation]
	// queues has the senders with waiting frames. A timer runs while it is not empty.
	queues []*shapedQueue
}

type shapedQueue struct {
	sender string
	frames [][]byte
	// byteCount is the size of frames, and credit is the part of it that has been transferred.
	byteCount, credit int
}

// deliverFrame passes a frame on after the delay. Once that has ended, later frames may overtake it.
func (s *frameShaper) deliverFrame(from string, frame []byte) {
	if delay := s.degradation.Load().Delay; delay > 0 {
		s.env.After(delay, func() { s.Actor.Receive(from, frame) })
	} else {
		s.Actor.Receive(from, frame)
	}
}

func (s *frameShaper) Receive(from string, frame []byte) {
	degradation := s.degradation.Load()
	index := slices.IndexFunc(s.queues, func(queue *shapedQueue) bool { return queue.sender == from })
	switch {
	case slices.Contains(degradation.ExemptPeers, from):
		s.Actor.Receive(from, frame)
	case degradation.LossRate > 0 && s.env.Random().Float64() < degradation.LossRate:
	case index < 0 && degradation.BytesPerSecond == 0:
		s.deliverFrame(from, frame)
	case index < 0:
		if s.queues = append(s.queues, &shapedQueue{sender: from, frames: [][]byte{frame}, byteCount: len(frame)}); len(s.queues) == 1 {
			s.scheduleTransfer()
		}
	case s.queues[index].byteCount+len(frame) <= maxShapedBytes:
		queue := s.queues[index]
		queue.frames, queue.byteCount = append(queue.frames, frame), queue.byteCount+len(frame)
	}
}

func (s *frameShaper) scheduleTransfer() {
	const interval = 10 * time.Millisecond
	startedAt := s.env.Elapsed()
	s.env.After(interval, func() {
		rate := s.degradation.Load().BytesPerSecond
		budget := int(float64(rate) * (s.env.Elapsed() - startedAt).Seconds())
		// The shortest queues leave their unused share to the others.
		slices.SortStableFunc(s.queues, func(a, b *shapedQueue) int { return a.byteCount - b.byteCount })
		for index, queue := range s.queues {
			share := queue.byteCount - queue.credit
			if rate > 0 {
				share = min(share, budget/(len(s.queues)-index))
			}
			queue.credit, budget = queue.credit+share, budget-share
			for len(queue.frames) > 0 && len(queue.frames[0]) <= queue.credit {
				frame := queue.frames[0]
				queue.frames, queue.byteCount, queue.credit = queue.frames[1:], queue.byteCount-len(frame), queue.credit-len(frame)
				s.deliverFrame(queue.sender, frame)
			}
		}
		if s.queues = slices.DeleteFunc(s.queues, func(queue *shapedQueue) bool { return len(queue.frames) == 0 }); len(s.queues) > 0 {
			s.scheduleTransfer()
		}
	})
}
