// Package faults tests crashes, injected faults and forged evidence under load.
package faults
