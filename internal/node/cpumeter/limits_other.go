//go:build !linux

package cpumeter

func readLimits() map[string]limit { return nil }
