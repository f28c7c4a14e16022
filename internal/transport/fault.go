package transport

type blockedPeers struct{ inbound, outbound map[string]bool }

// SetBlockedPeers injects a partition: frames from the peers in inbound and to the peers in
// outbound are dropped, and connections stay open. It replaces the previous lists, so two empty
// lists end the partition. It may be called from an event.
func (r *Runtime) SetBlockedPeers(inbound, outbound []string) {
	r.blocked.Store(&blockedPeers{inbound: makeNameSet(inbound), outbound: makeNameSet(outbound)})
}

func makeNameSet(names []string) map[string]bool {
	set := make(map[string]bool, len(names))
	for _, name := range names {
		set[name] = true
	}
	return set
}

func (r *Runtime) getBlockedPeers() blockedPeers {
	if blocked := r.blocked.Load(); blocked != nil {
		return *blocked
	}
	return blockedPeers{}
}
