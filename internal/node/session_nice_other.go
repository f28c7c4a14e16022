//go:build !linux

package node

func setSessionNice(int) {}
