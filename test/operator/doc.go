// Package operator tests the operator's commands on real processes: bundles, replacements and their interruptions.
package operator
