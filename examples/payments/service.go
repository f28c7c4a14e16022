package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log"
	"net/url"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/fallowmere/hopgate/app"
	"github.com/fallowmere/hopgate/client"
)

// Payment is a message's payload. ID is its business key.
type Payment struct {
	ID      string `json:"id"`
	Account string `json:"account"`
	Amount  int64  `json:"amount"`
}

// Submission is a row of the table "sent", whose rows correspond to the payments of the input.
type Submission struct {
	PaymentID string `json:"payment_id"`
	MessageID string `json:"message_id"`
}

// Credit is a row of an account's table.
type Credit struct {
	PaymentID string `json:"payment_id"`
	// Sequence is that of the payment's message.
	Sequence uint64 `json:"sequence"`
	Balance  int64  `json:"balance"`
}

func readPayments(path string) ([]Payment, error) {
	encoded, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	return app.DecodeJSON[[]Payment](encoded)
}

// sendPayments continues behind the recorded payments, so the input may only grow.
func sendPayments(ctx context.Context, sdk *client.Client, store string, payments []Payment) error {
	sent := openTable[Submission](store, "sent")
	rowCount, _, err := sent.readLast()
	if err != nil {
		return err
	}
	for index := rowCount; index < len(payments); index++ {
		payment := payments[index]
		id, err := sdk.Send(ctx, source, client.Message{
			Destination: destination, Channel: payment.Account, Ordered: true,
			Payload: app.EncodeJSON(payment), IdempotencyKey: "payment-" + payment.ID,
		})
		if err != nil {
			return fmt.Errorf("payment %s: %w", payment.ID, err)
		}
		if err := sent.insertRow(index, Submission{payment.ID, sdk.Registry().FormatMessageID(id)}); err != nil {
			return err
		}
	}
	return nil
}

// recordOutcomes stores each page's outcomes and its cursor in one row.
func recordOutcomes(ctx context.Context, sdk *client.Client, store string) error {
	pages := openTable[client.OutcomePage](store, "outcomes")
	rowCount, last, err := pages.readLast()
	if err != nil {
		return err
	}
	filter := client.OutcomeFilter{Sender: sdk.Name(), Application: client.DefaultApplication}
	return sdk.FollowOutcomes(ctx, source, filter, last.Cursor, func(page client.OutcomePage) error {
		rowCount++
		return pages.insertRow(rowCount-1, page)
	})
}

// creditAccounts runs one worker.
func creditAccounts(ctx context.Context, sdk *client.Client, store string, timeout time.Duration) error {
	options := client.ConsumeOptions{WorkerTimeout: timeout}
	return sdk.Consume(ctx, destination, "accounts", options, func(entry client.GroupEntry) error {
		payment, sequence, isValid := decodePayment(entry)
		if !isValid || entry.Sender != sdk.Name() {
			log.Printf("%s is not a payment of this service", entry.ID) // An error would stop every worker in turn.
			return nil
		}
		return creditAccount(store, payment, sequence)
	})
}

// decodePayment accepts only a message from source on the ordered channel of its account.
func decodePayment(entry client.GroupEntry) (payment Payment, sequence uint64, isValid bool) {
	payment, payloadErr := app.DecodeJSON[Payment](entry.Payload)
	sequence, idErr := strconv.ParseUint(strings.TrimPrefix(entry.ID, source+"/"+destination+"/inbox/"), 10, 64)
	return payment, sequence, payloadErr == nil && idErr == nil && entry.Ordered && entry.Channel == payment.Account
}

// creditAccount applies a payment unless it has been applied. The sequences of an ordered channel increase.
func creditAccount(store string, payment Payment, sequence uint64) error {
	credits := openTable[Credit](store, "account-"+url.PathEscape(payment.Account))
	for {
		rowCount, last, err := credits.readLast()
		if err != nil || last.Sequence >= sequence {
			return err
		}
		err = credits.insertRow(rowCount, Credit{payment.ID, sequence, last.Balance + payment.Amount})
		if !errors.Is(err, fs.ErrExist) { // Otherwise another worker wrote the row after readLast.
			return err
		}
	}
}
