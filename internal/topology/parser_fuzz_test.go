package topology_test

import (
	"testing"

	"github.com/fallowmere/hopgate/internal/topology"
)

func FuzzParseHosts(f *testing.F) {
	f.Add([]byte("hosts:\n  - {name: a, address: 192.0.2.1, cores: 2, site: east}\n  - name: b\n"))
	f.Fuzz(func(t *testing.T, text []byte) {
		hosts, err := topology.ParseHosts(text)
		if err != nil {
			return
		}
		for _, host := range hosts {
			if host.Cores < 1 || topology.CheckHostAddress(host.Address) != nil {
				t.Errorf("the host %+v is accepted", host)
			}
		}
	})
}
