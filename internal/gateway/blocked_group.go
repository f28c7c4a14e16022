package gateway

import "strings"

// A message that waits for a predecessor gets no acknowledgement. As the oldest of an overflow group, it would count
// as a failure of each path, and its probes would start no resend for the other channels. It moves to a blocked group.

const (
	// blockedPrefix starts the Channel of a blocked group. No sender's name has a colon.
	blockedPrefix = "blocked:"
	// maxGroupsWithBlocked is the number of an owner's groups in a stream from which blocked channels share a group.
	// It lies between the limit of openChannelGroup and maxRetainedGroups.
	maxGroupsWithBlocked = maxGroups * 11 / 16
)

func (group *routeGroup) isBlockedGroup() bool {
	return strings.HasPrefix(group.Channel, blockedPrefix)
}

// moveBlockedMessages moves an overflow group's oldest messages to blocked groups, as long as they are overdue and
// follow a message of another group. It reports whether it moved any. Messages that the destination drops stay, because
// resends of more groups would overflow its quota more often.
func (g *Gateway) moveBlockedMessages(stream *outStream, origin *routeGroup) (hasMoved bool) {
	if !g.block.HasRulesV3() || origin.Channel != overflowChannel || origin.NoPath != nil || len(origin.Requests) > 0 {
		return false
	}
	// A move keeps origin from counting a failure, so without a recent outcome, a message stays if a failure of its
	// path would explain the delay of its predecessor too.
	now, mayHaveFailed := g.block.Time, g.block.HasRulesV4() && !g.hasTimelyOutcome(stream, origin)
	for _, sequence := range origin.Unsettled.List(0, maxSweepLength) {
		message := stream.LoadMessage(sequence)
		if g.getDueTime(stream, origin, origin.getLastAttempt(message)) > now ||
			!g.hasUnsettledPredecessor(stream, origin, message) {
			break
		}
		header := message.DecodeHeader()
		if mayHaveFailed && stream.LoadMessage(header.Extension.Predecessor).First.Path == message.First.Path {
			break
		}
		if g.hasRecentDrops(stream, origin) && !stream.findGroup(header.Extension.Predecessor).isBlockedGroup() {
			break
		}
		group := g.openBlockedGroup(stream, origin, header.Sender+"/"+header.Channel)
		if group.Unsettled.IsEmpty() {
			group.copyRoute(origin)
			group.CheckAt = now
		}
		if probe := group.Retry.Probe; probe != nil {
			probe.Through = max(probe.Through, sequence)
		}
		g.moveMessage(stream, origin, group, message, header.Deadline)
		if hasMoved = true; g.block.Work.IsSpent() {
			break
		}
	}
	return hasMoved
}

// openBlockedGroup returns the blocked group of channel that has the send options of origin.
func (g *Gateway) openBlockedGroup(stream *outStream, origin *routeGroup, channel string) *routeGroup {
	key := origin.groupKey
	key.Channel = blockedPrefix + channel
	group, ownedCount := g.matchGroup(stream, &key)
	if group != nil {
		return group
	}
	poolCost := g.getPoolCost(&key, ownedCount)
	if channel != overflowChannel && !g.canAddGroup(key.Owner, ownedCount, poolCost, maxGroupsWithBlocked) {
		return g.openBlockedGroup(stream, origin, overflowChannel)
	}
	group = newRouteGroup(key)
	g.addGroup(stream, group, poolCost)
	return group
}
