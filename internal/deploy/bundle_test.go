package deploy_test

import (
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/fallowmere/hopgate/internal/deploy"
	"github.com/fallowmere/hopgate/internal/netdir"
	"github.com/fallowmere/hopgate/internal/topology"
)

func TestEachBundleIsExtractedAloneFromAnArchiveOfAll(t *testing.T) {
	t.Parallel()
	root := t.TempDir()
	source := netdir.Directory(filepath.Join(root, "network"))
	hosts := []topology.Host{{Name: "h1"}, {Name: "h2"}, {Name: "h3"}, {Name: "h4"}}
	_, err := deploy.Init(source, &topology.Topology{Ledgers: []topology.Ledger{{Name: "a", Replicas: 4}}}, topology.Options{Hosts: hosts})
	checkError(t, err)
	bundler, err := deploy.NewBundler(source)
	checkError(t, err)
	outputs := map[string]netdir.Directory{}
	for _, host := range bundler.ListHosts() {
		outputs[host] = netdir.Directory(filepath.Join(root, "bundles", host))
	}
	if len(outputs) != 4 {
		t.Fatalf("the bundles are %v, expected 4", outputs)
	}
	checkError(t, bundler.WriteHosts(outputs, deploy.BundleOptions{InstallDirectory: "/srv/hopgate", InstallExecutable: "/bin/hopgate"}))
	runTar := func(arguments ...string) {
		t.Helper()
		if output, err := exec.CommandContext(t.Context(), "tar", arguments...).CombinedOutput(); err != nil {
			t.Fatalf("tar %v: %v: %s", arguments, err, output)
		}
	}
	archive := filepath.Join(root, "bundles.tar")
	runTar("-cf", archive, "-C", root, "bundles")
	for host, output := range outputs {
		destination := filepath.Join(root, host)
		checkError(t, os.Mkdir(destination, 0o700))
		runTar("-xf", archive, "-C", destination, "bundles/"+host)
		if !maps.Equal(readFiles(t, netdir.Directory(filepath.Join(destination, "bundles", host))), readFiles(t, output)) {
			t.Errorf("the extracted files of %s differ from %s", host, output)
		}
	}
}
