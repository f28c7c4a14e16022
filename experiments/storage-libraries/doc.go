// Package libraries compares Hopgate's log and queues with libraries, for journal/storage-libraries.md:
//
//	go test -bench . -benchtime 1x -count 3
package libraries
