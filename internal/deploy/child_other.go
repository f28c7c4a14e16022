//go:build !linux

package deploy

import "os/exec"

func startChild(child *exec.Cmd) error { return child.Start() }
