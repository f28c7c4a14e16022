package topology

import (
	"cmp"
	"fmt"
	"net"
	"regexp"
	"strconv"
	"strings"

	"go.yaml.in/yaml/v3"

	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

const (
	// DefaultBasePort is the first port of each host.
	DefaultBasePort = 7000
	// LocalHost is the host of every process of a network that has no hosts file.
	LocalHost = registry.LocalHost

	loopbackAddress = "127.0.0.1"
	maxPort         = 65535
	// maxHostPort keeps the ports of a hosts file below every common ephemeral port range.
	maxHostPort = 16383
	maxCores    = 4096
)

var dnsNamePattern = regexp.MustCompile(`^[A-Za-z0-9_][A-Za-z0-9._-]{0,252}$`)

// Host is a machine.
type Host struct {
	Name string `yaml:"name"`
	// Address is the DNS name or IP address at which the other hosts reach it; the default is Name.
	Address string `yaml:"address"`
	// Cores is its capacity; the default is 1.
	Cores int `yaml:"cores"`
	// Site names the group of hosts that can fail together.
	Site string `yaml:"site"`
}

// ParseHosts decodes and checks a YAML or JSON hosts file.
func ParseHosts(encoded []byte) ([]Host, error) {
	var file struct {
		Hosts []Host `yaml:"hosts"`
	}
	sections, err := decodeDocument(encoded, &file)
	if err != nil {
		return nil, ir.Errorf(ir.CodeMalformed, "hosts: %s", ir.AsError(err, ir.CodeMalformed).Detail)
	}
	if len(file.Hosts) == 0 {
		return nil, newArgumentError("the hosts file lists no hosts")
	}
	var problems problemList
	names, siteSpellings := map[string]bool{}, map[string]string{}
	for index := range file.Hosts {
		host := &file.Hosts[index]
		host.Address, host.Cores = cmp.Or(host.Address, host.Name), cmp.Or(host.Cores, 1)
		siteKey := strings.ToLower(strings.Trim(host.Site, " ."))
		siteSpellings[siteKey] = cmp.Or(siteSpellings[siteKey], host.Site)
		switch err = registry.CheckName(host.Name); {
		case err != nil:
		case names[host.Name] || host.Name == LocalHost:
			err = fmt.Errorf("the name is a duplicate or the reserved name %q", LocalHost)
		case host.Cores < 1 || host.Cores > maxCores:
			err = fmt.Errorf("cores is %d, expected 1 to %d", host.Cores, maxCores)
		case host.Site != "" && registry.CheckName(host.Site) != nil:
			err = fmt.Errorf("site: %w", registry.CheckName(host.Site))
		case host.Site != siteSpellings[siteKey]:
			err = fmt.Errorf("site is %q, and an earlier host has %q; use one spelling for one site", host.Site, siteSpellings[siteKey])
		default:
			err = CheckHostAddress(host.Address)
		}
		if err != nil {
			problems.add(getItemLine(sections["hosts"], index), "host %q: %v", host.Name, err)
		}
		names[host.Name] = true
	}
	return file.Hosts, problems.toError(ir.CodeInvalidArgument)
}

// FormatHosts returns the hosts file of hosts.
func FormatHosts(hosts []Host) ([]byte, error) {
	return yaml.Marshal(map[string][]Host{"hosts": hosts})
}

// CheckHostAddress fails unless address is a DNS name or an IP address.
func CheckHostAddress(address string) error {
	if net.ParseIP(address) == nil && !dnsNamePattern.MatchString(address) {
		return fmt.Errorf("address is %q, expected a DNS name or an IP address without a port", address)
	}
	return nil
}

// portAllocator hands out consecutive ports. Hosts with the same address share a sequence.
type portAllocator struct {
	basePort  int
	nextPorts map[string]int
	// isUsed has the addresses of a network that is being extended, and is nil for a new one.
	isUsed map[string]bool
}

// assignAddresses puts process on host.
func (a *portAllocator) assignAddresses(process *registry.Process, host *Host) error {
	lastPort := maxHostPort
	if host.Name == LocalHost {
		lastPort = maxPort
	}
	format := func(port int) string { return net.JoinHostPort(host.Address, strconv.Itoa(port)) }
	allocate := func() string {
		port := max(a.basePort, a.nextPorts[host.Address])
		if port > lastPort && a.isUsed != nil {
			// A replaced replica may have any port, so the ports below it are not all in use.
			port = a.basePort
		}
		for a.isUsed[format(port)] {
			port++
		}
		if a.nextPorts[host.Address] = port + 1; a.isUsed != nil {
			a.isUsed[format(port)] = true
		}
		return format(port)
	}
	process.Host, process.Address = host.Name, allocate()
	if process.Role == registry.RoleReplica {
		process.APIAddress = allocate()
	}
	if a.basePort < 1 || a.nextPorts[host.Address]-1 > lastPort {
		return newArgumentError("the ports of host %s from base port %d do not fit in 1 to %d; change the base port",
			host.Name, a.basePort, lastPort)
	}
	return nil
}

// CheckCapacity fails unless a hosts file may have the host's Cores and Site, each of which may be zero.
func (h *Host) CheckCapacity() error {
	if h.Cores < 0 || h.Cores > maxCores {
		return newArgumentError("cores is %d, expected 1 to %d", h.Cores, maxCores)
	}
	if err := registry.CheckName(h.Site); err != nil && h.Site != "" {
		return newArgumentError("site: %v", err)
	}
	return nil
}
