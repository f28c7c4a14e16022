// Package libraries benchmarks the signature libraries that journal/decisions/signatures.md compares.
//
//	go test -run '^$' -bench . -cpu 1
package libraries
