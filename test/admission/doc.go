// Package admission tests that refused requests do not stall a leader, on real processes.
package admission
