//go:build long

package operator_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/fallowmere/hopgate/internal/keys"
	"github.com/fallowmere/hopgate/internal/probe"
	"github.com/fallowmere/hopgate/internal/testnet"
	"github.com/fallowmere/hopgate/ir"
)

func TestAgentLearnsOfTheMoveOfEveryReplica(t *testing.T) {
	t.Parallel()
	network := testnet.Init(t, testnet.Options{Topology: pairTopology})
	agentHost := copyNetwork(t, network)
	network.MustRun("up", "a", "b")
	for _, name := range slices.Concat(listReplicas("a"), listReplicas("b")) {
		waitUntilAllServe(t, network)
		network.MustRun("replica", "replace", name)
	}
	agentHost.MustRun("up", "relayer-1", "relayer-2")
	testnet.WaitUntil(t, "the relayers have every revision", func() bool {
		return agentHost.LoadRegistry().Revision() == network.LoadRegistry().Revision()
	})
	sendMessage(network)
}

func TestRollingRestartDoesNotCountAnAgentWithoutItsKey(t *testing.T) {
	t.Parallel()
	description := strings.Replace(pairTopology, "light_client", "committee", 1)
	d := &deployment{
		Network: testnet.Init(t, testnet.Options{Topology: description}), hosts: map[string]*testnet.Network{}, t: t,
	}
	d.installBundle("local")
	d.startNewLedgers()
	d.MustRun("profile", "revoke", "attestor-1")
	host, name := d.hosts["local"], d.LoadRegistry().GetKeySet("attestor-1").Members[0]
	testnet.WaitUntil(t, "the host has the revocation", func() bool { return host.LoadRegistry().Revision() > 0 })
	requireFailure(t, host.Run("restart", "--rolling", name), "lacks its active signing key")
	d.installBundle("local")
	host.MustRun("restart", "--rolling", name)
}

func TestStatusRefusesRevokedCertificatesAndInvalidRevisions(t *testing.T) {
	t.Parallel()
	network := testnet.Init(t, testnet.Options{Topology: pairTopology})
	backup := copyNetwork(t, network).Directory
	network.MustRun("up")
	fetchStatus := func(credentials *keys.Credentials) (probe.Status, error) {
		request := probe.StatusRequest{RequestedNumber: 9, OfferedRevision: []byte("invalid")}
		return probe.FetchStatus(t.Context(), credentials, network.LoadRegistry().GetProcess("relayer-1"), request)
	}
	credentials, err := backup.LoadProcessCredentials("relayer-2")
	network.RequireNoError(err)
	if status, err := fetchStatus(credentials); err != nil || status.Revision != 0 || status.RequestedRevision != nil {
		t.Fatalf("the status is %+v (error %v), expected no revision", status, err)
	}
	network.MustRun("certificate", "revoke", "relayer-2")
	testnet.WaitUntil(t, "the revoked certificate is refused", func() bool {
		_, err := fetchStatus(credentials)
		return err != nil
	})
}

func TestNoRevisionIsSentToARevokedCertificate(t *testing.T) {
	t.Parallel()
	network := testnet.Start(t, testnet.Options{Topology: pairTopology})
	credentials, err := network.Directory.LoadProcessCredentials("a-r1")
	network.RequireNoError(err)
	request := probe.StatusRequest{OfferedRevision: []byte("x")}
	record := *network.LoadRegistry().GetProcess("relayer-1")
	_, err = probe.FetchStatus(t.Context(), credentials, &record, request)
	network.RequireNoError(err)
	record.Generation++ // A revocation that the process lacks.
	_, err = probe.FetchStatus(t.Context(), credentials, &record, request)
	if ir.GetCode(err) != ir.CodeUnauthorized {
		t.Errorf("the error of %+v is %v, expected %s", request, err, ir.CodeUnauthorized)
	}
}
