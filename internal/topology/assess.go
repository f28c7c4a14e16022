package topology

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/fallowmere/hopgate/registry"
)

const (
	// maxUtilization is the part of its cores above which a machine lengthens its ledgers' ticks.
	maxUtilization = 0.6
	// maxDescribedCount bounds each list of Assessment.Describe.
	maxDescribedCount = 5
)

// Assessment says which hosts are too small, and what the loss of each host or site would stop.
type Assessment struct {
	// SmallHosts starts with the host that is furthest over its capacity.
	SmallHosts []HostLoad `json:"too_small"`
	// HostLosses and SiteLosses map a name to the groups that lack a quorum without it, if there are any.
	HostLosses map[string][]string `json:"host_losses"`
	SiteLosses map[string][]string `json:"site_losses"`

	hasSites bool
}

// HostLoad compares a host with its processes.
type HostLoad struct {
	Host         string `json:"host"`
	Cores        int    `json:"cores"`
	ProcessCount int    `json:"processes"`
	// NeededCores is for the reference network's traffic per ledger.
	NeededCores float64 `json:"needed_cores"`
}

// AssessHosts assesses the placement of records on hosts. It returns nil for a network without a hosts file.
func AssessHosts(records *registry.Records, hosts []Host) *Assessment {
	if len(hosts) == 0 {
		return nil
	}
	loads, hostLoads, sites := estimateLoads(records), map[string]*HostLoad{}, map[string]string{}
	assessment := &Assessment{SmallHosts: []HostLoad{}}
	for _, host := range hosts {
		hostLoads[host.Name], sites[host.Name] = &HostLoad{Host: host.Name, Cores: max(host.Cores, 1)}, host.Site
		assessment.hasSites = assessment.hasSites || host.Site != ""
	}
	processHosts, processSites := map[string]string{}, map[string]string{}
	for _, process := range records.Processes {
		processHosts[process.Name], processSites[process.Name] = process.Host, sites[process.Host]
		if load := hostLoads[process.Host]; load != nil {
			load.ProcessCount++
			load.NeededCores += loads[process.Name] / 1000 / maxUtilization
		}
	}
	for _, host := range hosts {
		if load := hostLoads[host.Name]; load.NeededCores > float64(load.Cores) {
			assessment.SmallHosts = append(assessment.SmallHosts, *load)
		}
	}
	slices.SortStableFunc(assessment.SmallHosts, func(left, right HostLoad) int {
		return cmp.Compare(right.NeededCores/float64(right.Cores), left.NeededCores/float64(left.Cores))
	})
	groups := ListQuorumGroups(records)
	assessment.HostLosses, assessment.SiteLosses = findStoppedGroups(groups, processHosts), findStoppedGroups(groups, processSites)
	return assessment
}

// findStoppedGroups returns the groups that the loss of each domain stops. domains maps a process to its domain, or to "" for none.
func findStoppedGroups(groups []QuorumGroup, domains map[string]string) map[string][]string {
	stopped := map[string][]string{}
	for _, group := range groups {
		memberCounts := map[string]int{}
		for _, member := range group.Members {
			domain := domains[member]
			memberCounts[domain]++
			if domain != "" && memberCounts[domain] == group.Tolerance+1 && !slices.Contains(stopped[domain], group.Name) {
				stopped[domain] = append(stopped[domain], group.Name)
			}
		}
	}
	return stopped
}

// Describe returns the assessment as sentences.
func (a *Assessment) Describe() (lines []string) {
	if a == nil {
		return nil
	}
	if len(a.SmallHosts) > 0 {
		var names []string
		for _, load := range a.SmallHosts {
			names = append(names, load.Host)
		}
		worst := a.SmallHosts[0]
		lines = append(lines, fmt.Sprintf("Too small for 500 messages/s per ledger: %s. The %d processes of %s need about %.1f cores at that rate, and it has %d.",
			abbreviateList(names), worst.ProcessCount, worst.Host, worst.NeededCores, worst.Cores))
	}
	lines = append(lines, describeLosses("host", a.HostLosses)...)
	if a.hasSites {
		lines = append(lines, describeLosses("site", a.SiteLosses)...)
	}
	return lines
}

func describeLosses(kind string, losses map[string][]string) (lines []string) {
	if len(losses) == 0 {
		return []string{fmt.Sprintf("The loss of any one %s stops nothing.", kind)}
	}
	names := slices.Sorted(maps.Keys(losses))
	for _, name := range names[:min(len(names), maxDescribedCount)] {
		lines = append(lines, fmt.Sprintf("The loss of %s %s stops %s.", kind, name, abbreviateList(losses[name])))
	}
	if len(names) > maxDescribedCount {
		lines = append(lines, fmt.Sprintf("The loss of each of these also stops a group: %s.", abbreviateList(names[maxDescribedCount:])))
	}
	return lines
}

func abbreviateList(names []string) string {
	if len(names) <= maxDescribedCount {
		return strings.Join(names, ", ")
	}
	return fmt.Sprintf("%s and %d more", strings.Join(names[:maxDescribedCount], ", "), len(names)-maxDescribedCount)
}
