//go:build long

package diagnosis_test

import (
	"os/exec"
	"strings"
	"testing"
)

// fullDiskScript runs the network $2 with the binary $1 on a file system of its own at $3, and fills that.
const fullDiskScript = `
mount -t tmpfs -o size=256m tmpfs "$3" && cp -a "$2" "$3/network" || exit
export HOPGATE_DIR="$3/network"
trap '"$1" down' EXIT
"$1" up --force-recovery || exit # The directory is a copy.
cat /dev/zero > "$3/filler"
for log in "$HOPGATE_DIR"/logs/*; do cat /dev/zero >> "$log"; done
for attempt in 1 2 3 4 5 6 7 8 9 10; do
	head -c 250000 /dev/urandom | "$1" send --from a --to b --payload-file - --request-timeout 2s
	"$1" health | grep "does not answer" && break
done
"$1" health
"$1" up a
`

func TestFullDiskIsReportedWithoutALog(t *testing.T) {
	t.Parallel()
	mountPoint := t.TempDir()
	mount := exec.CommandContext(t.Context(), "unshare", "-rm", "mount", "-t", "tmpfs", "tmpfs", mountPoint)
	if err := mount.Run(); err != nil {
		t.Skipf("cannot mount a tmpfs in a user namespace: %v", err)
	}
	network := initPair(t, "protocol: light_client")
	output, _ := exec.CommandContext(t.Context(), "unshare", "-rm", "sh", "-c", fullDiskScript, "sh",
		network.Executable, string(network.Directory), mountPoint).CombinedOutput() // Its last command fails.
	for _, expected := range []string{"its disk has no space left", "runs on a full disk", "its disk is full"} {
		if !strings.Contains(string(output), expected) {
			t.Fatalf("the output lacks %q:\n%s", expected, output)
		}
	}
}
