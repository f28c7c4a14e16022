//go:build long

package metrics_test

import (
	"crypto/tls"
	"crypto/x509"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"go.yaml.in/yaml/v3"

	"github.com/fallowmere/hopgate/internal/testnet"
)

const (
	repository = "../../.."
	topology   = `
ledgers:
  - {name: A, replicas: 4, finality_delay_ms: 20}
  - {name: B, replicas: 4, finality_delay_ms: 20}
links:
  - {between: [A, B], protocol: optimistic, challenge_window_ms: 500}
clients:
  - {name: prometheus}
`
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func readFile(t *testing.T, path ...string) string {
	t.Helper()
	contents, err := os.ReadFile(filepath.Join(path...))
	requireNoError(t, err)
	return string(contents)
}

// scraper connects as Prometheus does with the printed configuration.
type scraper struct {
	t      *testing.T
	client http.Client
	// urls has each replica's URL by process name.
	urls map[string]string
}

func newScraper(t *testing.T, configuration string) *scraper {
	var parsed struct {
		Jobs []struct {
			Scheme  string
			Path    string            `yaml:"metrics_path"`
			TLS     map[string]string `yaml:"tls_config"`
			Targets []struct {
				Targets []string
				Labels  map[string]string
			} `yaml:"static_configs"`
		} `yaml:"scrape_configs"`
	}
	requireNoError(t, yaml.Unmarshal([]byte(configuration), &parsed))
	job, roots := parsed.Jobs[0], x509.NewCertPool()
	roots.AppendCertsFromPEM([]byte(readFile(t, job.TLS["ca_file"])))
	pair, err := tls.LoadX509KeyPair(job.TLS["cert_file"], job.TLS["key_file"])
	requireNoError(t, err)
	s := &scraper{t: t, urls: map[string]string{}}
	s.client.Transport = &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots, Certificates: []tls.Certificate{pair}, ServerName: job.TLS["server_name"]}}
	for _, target := range job.Targets {
		s.urls[target.Labels["process"]] = job.Scheme + "://" + target.Targets[0] + job.Path
	}
	return s
}

func (s *scraper) scrapeReplica(name string) (statusCode int, body string) {
	response, err := s.client.Get(s.urls[name])
	requireNoError(s.t, err)
	defer response.Body.Close()
	contents, err := io.ReadAll(response.Body)
	requireNoError(s.t, err)
	return response.StatusCode, string(contents)
}

// waitForSums scrapes all replicas until each series in expected has that sum, and returns the text.
func (s *scraper) waitForSums(expected map[string]float64) (text string) {
	s.t.Helper()
	var mismatch string
	defer func() {
		if mismatch != "" {
			s.t.Log(mismatch)
		}
	}()
	testnet.WaitUntil(s.t, "the series have the expected sums", func() bool {
		text, mismatch = "", ""
		for name := range s.urls {
			_, body := s.scrapeReplica(name)
			text += body
		}
		for series, expectedSum := range expected {
			matches, sum := regexp.MustCompile(`(?m)^`+regexp.QuoteMeta(series)+` (.*)$`).FindAllStringSubmatch(text, -1), 0.0
			for _, match := range matches {
				value, err := strconv.ParseFloat(match[1], 64)
				requireNoError(s.t, err)
				sum += value
			}
			if len(matches) == 0 || sum != expectedSum {
				mismatch += series + " is missing or has the sum " + strconv.FormatFloat(sum, 'g', -1, 64) + "\n"
			}
		}
		return mismatch == ""
	})
	return text
}

func TestRunningNetworkExportsEveryNamedMetric(t *testing.T) {
	network := testnet.Start(t, testnet.Options{Topology: topology})
	s := newScraper(t, network.MustRun("metrics", "config", "--client", "prometheus"))
	const link = `{from="A",link="2",protocol="optimistic",to="B"}`
	send := []string{"send", "--from", "A", "--to", "B", "--payload", "x"}
	network.MustRun("archive", "--output", t.TempDir())
	network.MustRun(append(send, "--wait")...)
	s.waitForSums(map[string]float64{
		"hopgate_replica_leader": 2, "hopgate_messages_saved_total": 1, "hopgate_messages_executed_total": 1, "hopgate_messages_settled_total": 1,
		`hopgate_overhead_seconds_count{hops="1"}`: 1, "hopgate_link_backlog_batches" + link: 0, "hopgate_archive_lag_records": 1,
		// The message and its acknowledgement are the only batches.
		`hopgate_stage_seconds_count{stage="relay"}`: 2,
	})

	network.MustRun("backup", "--ledger", "A", "--output", t.TempDir()+"/A.backup")
	network.MustRun("link", "pause", "A", "B")
	network.MustRun(send...)
	exported := s.waitForSums(map[string]float64{
		`hopgate_backlog_messages{destination="B"}`: 1, "hopgate_link_paused" + link: 1, "hopgate_registry_revision": 8, "hopgate_link_frozen" + link: 0,
	})
	if !regexp.MustCompile(`(?m)^hopgate_archive_lag_seconds .*[1-9]`).MatchString(exported) {
		t.Error("hopgate_archive_lag_seconds is 0 with an unarchived record")
	}

	relayer := network.LoadRegistry().GetLedgerByName("A").Relayers[0]
	network.KillProcesses(relayer)
	processes := network.MustRun("metrics", "processes")
	if !strings.Contains(processes, `hopgate_process_running{process="`+relayer+`",role="relayer"} 0`) || strings.Count(processes, "} 0\n") != 1 {
		t.Errorf("expected only %s to be stopped:\n%s", relayer, processes)
	}
	checkNames(t, exported+processes)

	network.MustRun("client", "revoke", "prometheus")
	if statusCode, body := s.scrapeReplica(network.WaitForLeader("A")); statusCode != http.StatusForbidden {
		t.Errorf("a revoked client got status %d: %.200s", statusCode, body)
	}
}

func TestReplicasOnCopiesExportThatTheyAwaitARestore(t *testing.T) {
	network := testnet.Start(t, testnet.Options{Topology: topology})
	s := newScraper(t, network.MustRun("metrics", "config", "--client", "prometheus"))
	s.waitForSums(map[string]float64{"hopgate_replica_awaits_restore": 0})
	network.MustRun("down", "A")
	network.Run("up", "--await-restore", "A", "--timeout", "2s") // A does not become ready.
	testnet.WaitUntil(t, "A's replicas await a restore", func() bool { return strings.Count(network.MustRun("ps"), "awaits restore") == 4 })
	const avoided = `hopgate_link_avoided{cause="unreachable",from="B",link="3",protocol="optimistic",to="A"}`
	s.waitForSums(map[string]float64{"hopgate_replica_awaits_restore": 4, avoided: 1})
}

// checkNames compares the exported metrics with the dashboard, the rules and the manual.
func checkNames(t *testing.T, exported string) {
	for _, file := range []string{"monitoring/alerts.yml", "monitoring/dashboard.json"} {
		for _, name := range regexp.MustCompile(`\b(hopgate|process|go)_\w+`).FindAllString(readFile(t, repository, file), -1) {
			if !regexp.MustCompile(`(?m)^` + name + `[ {]`).MatchString(exported) {
				t.Errorf("%s names %s, which is not exported", file, name)
			}
		}
	}
	manual := readFile(t, repository, "docs/operate/monitoring.md")
	for _, match := range regexp.MustCompile(`(?m)^# TYPE hopgate_(\w+)`).FindAllStringSubmatch(exported, -1) {
		if !strings.Contains(manual, "`"+match[1]+"`") {
			t.Errorf("docs/operate/monitoring.md lacks %s", match[1])
		}
	}
}

func TestRunbookLinksExist(t *testing.T) {
	rules := readFile(t, repository, "monitoring/alerts.yml")
	links := regexp.MustCompile(`runbook_url: .*/(docs/[\w/]+\.md)#(.+)`).FindAllStringSubmatch(rules, -1)
	if ruleCount := strings.Count(rules, "- alert:"); len(links) != ruleCount {
		t.Errorf("%d rules have %d runbook links", ruleCount, len(links))
	}
	for _, link := range links {
		if !strings.Contains(strings.ToLower(readFile(t, repository, link[1])), "# "+strings.ReplaceAll(link[2], "-", " ")+"\n") {
			t.Errorf("%s has no section %s", link[1], link[2])
		}
	}
}
