package client

import "testing"

func TestEveryExecutionWithoutItsRecordHasAnUnknownResult(t *testing.T) {
	for verdict, expected := range map[string]bool{"executed": true, "application_error": true, "expired": false} {
		var status Status
		if status.setVerdictWithoutResult(verdict); status.ResultUnknown != expected {
			t.Errorf("%s: ResultUnknown is %v, expected %v", verdict, status.ResultUnknown, expected)
		}
	}
}
