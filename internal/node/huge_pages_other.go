//go:build !linux

package node

type heapRange struct{}

func reserveHeap(int) heapRange { return heapRange{} }

func (heapRange) setHugePages(bool) {}

func collapseDensePages() {}
