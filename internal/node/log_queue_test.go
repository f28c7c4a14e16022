package node

import (
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fallowmere/hopgate/internal/virtualtime"
)

func TestBlockedLogOutputDropsAndCountsLines(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		reader, writer := io.Pipe()
		queue := NewLogQueue(writer)
		for range 1 + maxQueuedLineCount + 7 {
			_, _ = queue.Write([]byte("line\n")) // It cannot fail.
			synctest.Wait()
		}
		queue.Close()
		go func() {
			<-queue.isFlushed
			writer.Close()
		}()
		output, err := io.ReadAll(reader)
		if count := strings.Count(string(output), "line\n"); err != nil || count != 1+maxQueuedLineCount || !strings.Contains(string(output), `"count":7`) {
			t.Errorf("the output has %d lines and starts with %.200q, %v, expected %d and a count of 7", count, output, err, 1+maxQueuedLineCount)
		}
	})
}

func TestStalledLogFileDelaysOneLineAndLosesNone(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		reader, writer := io.Pipe()
		queue := newFileLogQueue(writer)
		expectWriteDuration := func(lineCount int, expected time.Duration) {
			t.Helper()
			start := time.Now()
			for range lineCount {
				_, _ = queue.Write([]byte("line\n")) // It cannot fail.
			}
			if elapsed := time.Since(start); elapsed != expected {
				t.Errorf("%d lines took %v, expected %v", lineCount, elapsed, expected)
			}
		}
		readLines := func(lineCount int) {
			if _, err := io.ReadFull(reader, make([]byte, lineCount*len("line\n"))); err != nil {
				t.Error(err)
			}
		}
		expectWriteDuration(100, logFileWriteTimeout)
		readLines(100)
		synctest.Wait()
		time.AfterFunc(time.Millisecond, func() { readLines(1) })
		expectWriteDuration(1, time.Millisecond) // The file works again, so a line waits for it.

		expectWriteDuration(1, logFileWriteTimeout)
		start := time.Now()
		time.AfterFunc(time.Minute, func() { readLines(1) })
		if queue.Close(); time.Since(start) != time.Minute {
			t.Errorf("Close took %v, expected it to wait a minute for the last line", time.Since(start))
		}
	})
}

func TestFullLogFileQueueKeepsTheLastLine(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		reader, writer := io.Pipe()
		queue := newFileLogQueue(writer)
		for range 1 + maxQueuedLineCount + 7 {
			_, _ = queue.Write([]byte("line\n")) // It cannot fail.
		}
		_, _ = queue.Write([]byte("exit\n")) // It cannot fail.
		go func() {
			queue.Close()
			writer.Close()
		}()
		output, err := io.ReadAll(reader)
		if err != nil || !strings.HasSuffix(string(output), "line\nexit\n") || !strings.Contains(string(output), `"count":7`) {
			t.Errorf("the output starts with %.200q and ends with %q, %v, expected a count of 7 and the exit line",
				output, output[max(len(output)-20, 0):], err)
		}
	})
}
