package main

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/fallowmere/hopgate/app"
	"github.com/fallowmere/hopgate/ir"
)

// Request is the input of a call or a query.
type Request struct {
	// Venue is the ledger that owns the seat.
	Venue string `json:"venue"`
	Seat  string `json:"seat"`
}

// Booking is a request's state on the ledger where it was made. It is also the message's payload.
type Booking struct {
	Request
	Customer string `json:"customer"`
	// State is pending, confirmed or rejected.
	State  string `json:"state"`
	Reason string `json:"reason,omitempty"`
}

func getBookingKey(request Request) string { return "booking/" + request.Venue + "/" + request.Seat }

// Application books seats on other ledgers.
type Application struct{}

// Name returns the name that clients and message IDs use.
func (Application) Name() string { return "booking" }

// OnCall records a pending booking and asks the venue for the seat.
func (Application) OnCall(ctx app.Context, call app.Call) ([]byte, error) {
	request, err := app.DecodeJSON[Request](call.Input)
	if err != nil {
		return nil, err
	}
	if request.Venue == "" || request.Seat == "" {
		return nil, errors.New("a booking needs a venue and a seat")
	}
	if earlier, ok := app.Load[Booking](ctx, getBookingKey(request)); ok && earlier.State != "rejected" {
		return nil, fmt.Errorf("seat %s has a %s booking", request.Seat, earlier.State)
	}
	booking := Booking{Request: request, Customer: call.Sender, State: "pending"}
	app.Store(ctx, getBookingKey(request), booking)
	_, err = ctx.Send(app.Send{Destination: request.Venue, Timeout: time.Hour, Payload: app.EncodeJSON(booking)})
	return app.EncodeJSON(booking), err
}

// OnMessage runs on the venue, and gives a seat to the first booking that arrives.
func (Application) OnMessage(ctx app.Context, message app.Message) ([]byte, error) {
	booking, err := app.DecodeJSON[Booking](message.Payload)
	if err != nil {
		return nil, err
	}
	if ctx.Get("seat/"+booking.Seat) != nil {
		return nil, fmt.Errorf("seat %s is taken", booking.Seat)
	}
	app.Store(ctx, "seat/"+booking.Seat, booking.Customer)
	return nil, nil
}

// OnOutcome runs on the booking's ledger, once, with the venue's verified decision.
func (Application) OnOutcome(ctx app.Context, message app.Message, outcome app.Outcome) error {
	booking, err := app.DecodeJSON[Booking](message.Payload)
	if err != nil {
		return err
	}
	booking.State = "confirmed"
	if outcome.Verdict != ir.VerdictExecuted {
		booking.State, booking.Reason = "rejected", cmp.Or(string(outcome.Result), outcome.Verdict.String())
	}
	app.Store(ctx, getBookingKey(booking.Request), booking)
	return nil
}

// Query returns a booking that was made on this ledger.
func (Application) Query(view app.View, input []byte) ([]byte, error) {
	request, err := app.DecodeJSON[Request](input)
	if err != nil {
		return nil, err
	}
	booking, ok := app.Load[Booking](view, getBookingKey(request))
	if !ok {
		return nil, fmt.Errorf("%s has no booking of seat %q at %q", view.Ledger(), request.Seat, request.Venue)
	}
	return app.EncodeJSON(booking), nil
}
