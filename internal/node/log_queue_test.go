package node

import (
	"io"
	"strings"
	"testing"
	"testing/synctest"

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
