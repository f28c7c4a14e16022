package api

import (
	"strings"

	"github.com/fallowmere/hopgate/internal/netdir"
	"github.com/fallowmere/hopgate/internal/stage"
	"github.com/fallowmere/hopgate/ir"
	rpc "github.com/fallowmere/hopgate/proto/hopgate/v1/hopgatev1connect"
	"github.com/fallowmere/hopgate/registry"
)

// ProfilePath is the prefix of a replica's Go profiles.
const ProfilePath = "/debug/pprof/"

const (
	// maxSubmitSize leaves space for a transaction in base64.
	maxSubmitSize = ir.MaxTransactionSize/3*4 + 1024
	maxReadSize   = 128 << 10
)

// procedure is what admission needs to know of an RPC or another path.
type procedure struct {
	// role is the least role that may call it.
	role     registry.ClientRole
	isStream bool
	// hasTransactions is set if a request may be as large as a transaction.
	hasTransactions bool
	// hasPages is set if a response can have about maxPageBytes.
	hasPages bool
	// readsRevisions is set if the response has only the registry.
	readsRevisions bool
}

// procedures has every path that the API serves. A handler that is not listed cannot be called.
var procedures = map[string]procedure{
	HealthPath:        {role: registry.ClientMonitor},
	MetricsPath:       {role: registry.ClientMonitor},
	stage.Path:        {role: registry.ClientMonitor},
	netdir.StatusPath: {role: registry.ClientMonitor},
	ProfilePath:       {role: registry.ClientAdministrator}, // A profile can stop every goroutine.
	netdir.BackupPath: {role: registry.ClientAdministrator},
	netdir.ClockPath:  {role: registry.ClientWriter}, // Its handler refuses all but netdir.OperatorTool.

	netdir.SkipWitnessPath:   {role: registry.ClientWriter}, // So do these.
	netdir.FirstStartPath:    {role: registry.ClientWriter},
	netdir.FinishRestorePath: {role: registry.ClientWriter},
	netdir.LossPath:          {role: registry.ClientWriter},
	netdir.DiskQueryPath:     {role: registry.ClientWriter},

	rpc.LedgerServiceGetOverviewProcedure:      {role: registry.ClientMonitor},
	rpc.LedgerServiceGetReplicaStatusProcedure: {role: registry.ClientMonitor},
	rpc.LedgerServiceListChannelsProcedure:     {role: registry.ClientMonitor},
	rpc.LedgerServiceListRefusalsProcedure:     {role: registry.ClientMonitor},
	rpc.LedgerServiceListRevisionsProcedure:    {role: registry.ClientMonitor, readsRevisions: true},

	rpc.LedgerServiceCertifyHistoryProcedure:         {role: registry.ClientReader},
	rpc.LedgerServiceFindArrivalProcedure:            {role: registry.ClientReader},
	rpc.LedgerServiceFollowInboxProcedure:            {role: registry.ClientReader, isStream: true, hasPages: true},
	rpc.LedgerServiceFollowLogProcedure:              {role: registry.ClientReader, isStream: true},
	rpc.LedgerServiceFollowOutcomesProcedure:         {role: registry.ClientReader, isStream: true},
	rpc.LedgerServiceFollowSequencesProcedure:        {role: registry.ClientReader, isStream: true},
	rpc.LedgerServiceFollowQueryProcedure:            {role: registry.ClientReader, isStream: true, hasPages: true},
	rpc.LedgerServiceGetDestinationStatusProcedure:   {role: registry.ClientReader},
	rpc.LedgerServiceGetDestinationStatusesProcedure: {role: registry.ClientReader},
	rpc.LedgerServiceGetKeyResultProcedure:           {role: registry.ClientReader},
	rpc.LedgerServiceGetLogBoundsProcedure:           {role: registry.ClientReader},
	rpc.LedgerServiceGetProofProcedure:               {role: registry.ClientReader},
	rpc.LedgerServiceGetSettlementsProcedure:         {role: registry.ClientReader},
	rpc.LedgerServiceGetSourceStatusProcedure:        {role: registry.ClientReader},
	rpc.LedgerServiceListArrivalsProcedure:           {role: registry.ClientReader},
	rpc.LedgerServiceListMessagesProcedure:           {role: registry.ClientReader},
	rpc.LedgerServiceListOutcomesProcedure:           {role: registry.ClientReader},
	rpc.LedgerServiceListUnsettledProcedure:          {role: registry.ClientReader},
	rpc.LedgerServiceQueryProcedure:                  {role: registry.ClientReader, hasPages: true},
	rpc.LedgerServiceReadInboxProcedure:              {role: registry.ClientReader, hasPages: true},

	rpc.LedgerServiceSubmitProcedure:       {role: registry.ClientWriter, hasTransactions: true},
	rpc.LedgerServiceSubmitStreamProcedure: {role: registry.ClientWriter, hasTransactions: true, isStream: true},
}

func findProcedure(path string) (found procedure, ok bool) {
	if strings.HasPrefix(path, ProfilePath) {
		path = ProfilePath
	}
	found, ok = procedures[path]
	return found, ok
}

func (p procedure) getMaxRequestSize() int {
	if p.hasTransactions {
		return maxSubmitSize
	}
	return maxReadSize
}
