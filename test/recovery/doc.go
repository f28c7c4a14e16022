// Package recovery tests ledgers that start from old disks or with wrong clocks, on real processes.
package recovery
