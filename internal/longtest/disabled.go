//go:build !long

package longtest

const isEnabled = false
