//go:build !race

package virtualtime

const isRaceEnabled = false
