//go:build long

package operator_test

import (
	"crypto/tls"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/fallowmere/hopgate/internal/backup"
	"github.com/fallowmere/hopgate/internal/netdir"
	"github.com/fallowmere/hopgate/internal/testnet"
)

func TestRevokedBackupTriesNoOtherReplica(t *testing.T) {
	t.Parallel()
	network := testnet.Init(t, testnet.Options{Topology: "ledgers: [{name: a, replicas: 4}]"})
	current := network.LoadRegistry()
	var requestCount atomic.Int32
	for number := 1; number <= 4; number++ {
		name, handlers := fmt.Sprint("a-r", number), http.NewServeMux()
		handlers.HandleFunc(netdir.StatusPath, func(response http.ResponseWriter, _ *http.Request) {
			_ = json.NewEncoder(response).Encode(netdir.ReplicaStatus{Name: name, State: "follower"})
		})
		handlers.HandleFunc(netdir.BackupPath, func(response http.ResponseWriter, _ *http.Request) {
			requestCount.Add(1)
			response.Header().Set(http.TrailerPrefix+"Hopgate-Error-Kind", "revoked")
		})
		credentials, err := network.Directory.LoadProcessCredentials(name)
		network.RequireNoError(err)
		listener, err := net.Listen("tcp", current.GetProcess(name).APIAddress)
		network.RequireNoError(err)
		server := &http.Server{Handler: handlers}
		defer server.Close()
		go func() { _ = server.Serve(tls.NewListener(listener, credentials.ServerConfig())) }()
	}
	administrator, err := network.Directory.LoadClient(netdir.DefaultClient)
	network.RequireNoError(err)
	request := backup.Request{
		Registry: current, Client: administrator, Ledger: "a", OutputPath: filepath.Join(t.TempDir(), "a.backup"),
		Logf: t.Logf, OnProgress: func(int64) {},
	}
	if _, err := request.Take(t.Context()); err == nil || !strings.Contains(err.Error(), "faster disk") || requestCount.Load() != 1 {
		t.Fatalf("the error is %v after %d requests, expected the remedy after 1", err, requestCount.Load())
	}
}
