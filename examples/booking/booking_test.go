package main

import (
	"testing"
	"time"

	"github.com/fallowmere/hopgate/apptest"
)

var request = Request{Venue: "gamma", Seat: "12A"}

func expectBooking(t *testing.T, ledger apptest.Ledger, state, reason string) {
	t.Helper()
	if booking := apptest.QueryJSON[Booking](ledger, "booking", request); booking.State != state || booking.Reason != reason {
		t.Fatalf("the booking is %+v, expected state %q and reason %q", booking, state, reason)
	}
}

func TestFirstArrivalGetsSeat(t *testing.T) {
	network := apptest.New(t, apptest.Options{Clients: []string{"alice", "bob"}}, Application{})
	alpha, beta := network.GetLedger("alpha"), network.GetLedger("beta")

	alpha.WithClient("alice").MustCall("booking", request) // 3 hops from gamma
	beta.WithClient("bob").MustCall("booking", request)    // 1 hop from gamma
	expectBooking(t, alpha, "pending", "")

	network.Settle()
	expectBooking(t, beta, "confirmed", "")
	expectBooking(t, alpha, "rejected", "seat 12A is taken")
}

func TestBookingExpiresBehindCutLink(t *testing.T) {
	network := apptest.New(t, apptest.Options{}, Application{})
	alpha := network.GetLedger("alpha")

	network.CutLink("beta", "gamma")
	alpha.MustCall("booking", request)
	network.Advance(2 * time.Hour)
	expectBooking(t, alpha, "rejected", "expired")

	// The expired message arrives now, but it can no longer take the seat.
	network.RestoreAll()
	alpha.MustCall("booking", request)
	network.Settle()
	expectBooking(t, alpha, "confirmed", "")
}
