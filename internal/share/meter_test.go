package share

import (
	"strconv"
	"testing"
)

func TestOwnerIsLightOnlyBesideARecentHeavierOne(t *testing.T) {
	var meter Meter
	for index := range 20 {
		meter.Add(strconv.Itoa(index), 10, 0)
	}
	if meter.IsLight("0") {
		t.Error("one of 20 equal owners is light")
	}
	if meter.Add("heavy", 1000, meterPeriod); !meter.IsLight("0") || meter.IsLight("heavy") {
		t.Errorf("IsLight is %t for an amount of 10 and %t for 1000, expected true and false", meter.IsLight("0"), meter.IsLight("heavy"))
	}
	if meter.Add("0", 10, 3*meterPeriod); meter.IsLight("0") {
		t.Error("the only recent owner is light")
	}
}
