package routegroup

import "strings"

// A message that waits for a predecessor gets no acknowledgement. As the oldest of an overflow group, it would count
// as a failure of each path, and its probes would start no resend for the other channels. It moves to a blocked group.

const (
	// blockedPrefix starts the Channel of a blocked group. No sender's name has a colon.
	blockedPrefix = "blocked:"
	// maxGroupsWithBlocked is the number of an owner's groups in a stream from which blocked channels share a group.
	// It lies between the limit of OpenChannelGroup and maxRetainedGroups.
	maxGroupsWithBlocked = maxGroups * 11 / 16
)

func (group *Group) isBlockedGroup() bool {
	return strings.HasPrefix(group.Channel, blockedPrefix)
}

// moveBlockedMessages moves an overflow group's oldest messages to blocked groups, as long as they are overdue and
// follow a message of another group. It reports whether it moved any. Messages that the destination drops stay, because
// resends of more groups would overflow its quota more often.
func (s *Scheduler) moveBlockedMessages(stream *GroupedStream, origin *Group) (hasMoved bool) {
	if !s.block.HasRulesV3() || origin.Channel != overflowChannel || origin.NoPath != nil || len(origin.Requests) > 0 {
		return false
	}
	now := s.block.Time
	for _, sequence := range origin.Unsettled.List(0, maxSweepLength) {
		message := stream.LoadMessage(sequence)
		if s.getDueTime(stream, origin, origin.GetLastAttempt(message)) > now ||
			!s.hasUnsettledPredecessor(stream, origin, message) {
			break
		}
		header := message.DecodeHeader()
		if s.hasRecentDrops(stream, origin) && !stream.FindGroup(header.Extension.Predecessor).isBlockedGroup() {
			break
		}
		group := s.openBlockedGroup(stream, origin, header.Sender+"/"+header.Channel)
		if group.Unsettled.IsEmpty() {
			group.copyRoute(origin)
			group.CheckAt = now
		}
		if probe := group.Retry.Probe; probe != nil {
			probe.Through = max(probe.Through, sequence)
		}
		s.moveMessage(stream, origin, group, message, header.Deadline)
		if hasMoved = true; s.block.Work.IsSpent() {
			break
		}
	}
	return hasMoved
}

// openBlockedGroup returns the blocked group of channel that has the send options of origin.
func (s *Scheduler) openBlockedGroup(stream *GroupedStream, origin *Group, channel string) *Group {
	key := origin.Key
	key.Channel = blockedPrefix + channel
	group, ownedCount := s.matchGroup(stream, &key)
	if group != nil {
		return group
	}
	poolCost := s.getPoolCost(&key, ownedCount)
	if channel != overflowChannel && !s.canAddGroup(key.Owner, ownedCount, poolCost, maxGroupsWithBlocked) {
		return s.openBlockedGroup(stream, origin, overflowChannel)
	}
	group = newRouteGroup(key)
	s.addGroup(stream, group, poolCost)
	return group
}
