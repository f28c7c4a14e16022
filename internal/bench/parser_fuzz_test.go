package bench

import (
	"strings"
	"testing"

	"github.com/fallowmere/hopgate/internal/topology"
)

func FuzzParseFlows(f *testing.F) {
	routes := buildRoutes(f, topology.PresetDemo)
	f.Add("source,destination,weight,ordered\nalpha,rollup,2.5,true\n")
	f.Fuzz(func(t *testing.T, text string) {
		flows, err := parseFlows(strings.NewReader(text), routes)
		if (err == nil) != (len(flows) > 0) {
			t.Errorf("%d flows with the error %v", len(flows), err)
		}
		for _, parsed := range flows {
			if parsed.route == nil || parsed.weight <= 0 {
				t.Errorf("the flow %+v is accepted", parsed)
			}
		}
	})
}

func FuzzReadTrace(f *testing.F) {
	routes := buildRoutes(f, topology.PresetDemo)
	f.Add(`{"at_us":5,"source":"alpha","destination":"hub","payload_bytes":9,"path":["alpha","hub"],"timeout_ms":9000}`)
	f.Fuzz(func(t *testing.T, text string) {
		arrivals, _ := readArrivals(newTraceWorkload(&Options{Trace: strings.NewReader(text)}, routes))
		for _, read := range arrivals {
			if read.route == nil || read.timeout < 0 {
				t.Errorf("the arrival %+v is accepted", read)
			}
		}
	})
}
