//go:build long

package status_test

import (
	"crypto/rand"
	"fmt"
	"net/http"
	"strings"
	"time"

	"connectrpc.com/connect"

	"github.com/fallowmere/hopgate/internal/testnet"
	"github.com/fallowmere/hopgate/ir"
	hopgatev1 "github.com/fallowmere/hopgate/proto/hopgate/v1"
	"github.com/fallowmere/hopgate/proto/hopgate/v1/hopgatev1connect"
)

// submitRaw submits transaction to one replica without the SDK, through SubmitStream if isStream and else Submit.
func (f *fixture) submitRaw(replicaName string, transaction []byte, isStream bool) error {
	secrets, err := f.Directory.LoadClient("admin")
	f.RequireNoError(err)
	transport := &http.Transport{TLSClientConfig: secrets.Credentials.ClientConfig(replicaName), ForceAttemptHTTP2: true}
	defer transport.CloseIdleConnections()
	service := hopgatev1connect.NewLedgerServiceClient(&http.Client{Transport: transport},
		"https://"+f.sdk.Registry().GetProcess(replicaName).APIAddress)
	if !isStream {
		_, err := service.Submit(f.t.Context(), connect.NewRequest(&hopgatev1.SubmitRequest{Transaction: transaction}))
		return err
	}
	stream := service.SubmitStream(f.t.Context())
	defer func() { _, _ = stream.CloseRequest(), stream.CloseResponse() }()
	_ = stream.Send(&hopgatev1.SubmitStreamRequest{Tag: 1, Transaction: transaction}) // Receive reports the cause.
	for {
		switch response, err := stream.Receive(); {
		case err != nil:
			return err
		case response.Error != nil:
			return fmt.Errorf("%v", response.Error)
		case response.Tag == 1:
			return nil
		}
	}
}

// expectRawResolutionRefusal waits until the leader of id's source refuses a Resolve operation with expectedText.
func (f *fixture) expectRawResolutionRefusal(id string, outcome ir.Outcome, expectedText string) {
	f.t.Helper()
	current := f.sdk.Registry()
	parsedID, err := current.ParseMessageID(id)
	f.RequireNoError(err)
	secrets, err := f.Directory.LoadClient("admin")
	f.RequireNoError(err)
	transaction := &ir.ClientTransaction{
		Ledger: parsedID.Source, Sender: "admin", Sequence: 1, ValidUntil: ir.Time(time.Now().Add(time.Hour).UnixMilli()),
		KeyCreatedAt: ir.Time(time.Now().UnixMilli()),
		Operations:   []ir.Operation{&ir.Resolve{ID: parsedID, Outcome: outcome}},
	}
	_, _ = rand.Read(transaction.Producer[:]) // It never fails.
	digest, _ := transaction.Hash(current.Network())
	transaction.Signature = secrets.Key.Sign(digest)
	for _, isStream := range []bool{false, true} {
		testnet.WaitUntil(f.t, "the leader refuses the resolution with "+expectedText, func() bool {
			for _, name := range current.GetValidators(parsedID.Source).Members {
				err := f.submitRaw(name, transaction.Encode(), isStream)
				if err == nil {
					f.t.Fatalf("%s accepted the resolution of %s as %+v, expected a refusal", name, id, outcome)
				}
				if strings.Contains(err.Error(), expectedText) {
					return true
				}
			}
			return false
		})
	}
}
