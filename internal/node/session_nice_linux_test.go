package node

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"
)

func TestOnlyASessionLeaderChangesItsSessionsNice(t *testing.T) {
	const variable = "HOPGATE_TEST_SESSION"
	if _, err := os.Stat("/proc/self/autogroup"); err != nil {
		t.Skipf("the kernel has no autogroups: %v", err)
	}
	hasNice := func(nice int) bool {
		text, _ := os.ReadFile("/proc/self/autogroup")
		return bytes.HasSuffix(text, fmt.Appendf(nil, " nice %d\n", nice))
	}
	runChild := func(role string) {
		child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		child.Env, child.SysProcAttr = append(os.Environ(), variable+"="+role), &syscall.SysProcAttr{Setsid: role == "leader"}
		if output, err := child.CombinedOutput(); err != nil {
			t.Fatalf("the session's %s failed with %v: %s", role, err, output)
		}
	}
	switch os.Getenv(variable) {
	case "":
		runChild("leader")
	case "member":
		if setSessionNice(replicaResources.spareNice); !hasNice(0) {
			t.Error("a member of the session has changed its nice value")
		}
	case "leader":
		runChild("member")
		for _, nice := range []int{replicaResources.spareNice, 0} {
			for deadline := time.Now().Add(time.Minute); !hasNice(nice); time.Sleep(10 * time.Millisecond) {
				if setSessionNice(nice); time.Now().After(deadline) {
					t.Fatalf("the session does not have the nice value %d", nice)
				}
			}
		}
	}
}
