package netdir

import "github.com/fallowmere/hopgate/registry"

// FindSharedHost returns the host with the most members of keySet, and those members, if there are several and
// the others are fewer than threshold. It ignores registry.LocalHost.
func FindSharedHost(current *registry.Registry, keySet *registry.KeySet, threshold int) (host string, names []string) {
	membersByHost := map[string][]string{}
	for _, member := range keySet.Members {
		name := current.GetProcess(member).Host
		membersByHost[name] = append(membersByHost[name], member)
		if name != registry.LocalHost && len(membersByHost[name]) > max(1, len(keySet.Members)-threshold, len(names)) {
			host, names = name, membersByHost[name]
		}
	}
	return host, names
}
