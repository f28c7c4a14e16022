package health_test

import (
	"fmt"
	"reflect"
	"testing"

	"github.com/fallowmere/hopgate/internal/health"
	"github.com/fallowmere/hopgate/internal/knownissue"
	hopgatev1 "github.com/fallowmere/hopgate/proto/hopgate/v1"
)

// The explorer and `health --json` hold the result of Diagnose, which has a finding with its texts for every channel.
func TestKnownIssueListOfAllClosedChannelsIsHeldInMemory(t *testing.T) {
	const channelCount, maxChannelCount, maxMiB = 1 << 10, 1 << 20, 256
	o := newPairObservation(t)
	overview := o.Ledgers["A"].Overview
	for index := range uint64(channelCount) {
		overview.ClosedChannels = append(overview.ClosedChannels, &hopgatev1.ClosedChannel{
			Destination: "B", Application: "inbox", Sender: "shop", Channel: fmt.Sprint("order-", index), FailedSequence: index + 1,
		})
	}
	var byteCount int
	for _, finding := range health.Diagnose(*o.Observation) {
		byteCount += int(reflect.TypeFor[health.Finding]().Size()) + len(finding.Name) + len(finding.Reason) + len(finding.Remedy)
	}
	mebibytes := byteCount * (maxChannelCount / channelCount) >> 20
	knownissue.Expect(t, mebibytes > maxMiB, fmt.Sprintf("the findings of one client's %d closed channels take %d MiB", maxChannelCount, mebibytes))
}
