package consensus

import (
	"fmt"
	"log/slog"

	"github.com/fallowmere/hopgate/internal/ledger/eventloop"
)

// raftLogger drops Raft's routine messages and turns its assertions into faults.
type raftLogger struct{ logger *slog.Logger }

func (raftLogger) Debug(...any)                            {}
func (raftLogger) Debugf(string, ...any)                   {}
func (raftLogger) Info(...any)                             {}
func (raftLogger) Infof(string, ...any)                    {}
func (l raftLogger) Warning(values ...any)                 { l.logger.Warn(fmt.Sprint(values...)) }
func (l raftLogger) Warningf(format string, values ...any) { l.Warning(fmt.Sprintf(format, values...)) }
func (l raftLogger) Error(values ...any)                   { l.logger.Error(fmt.Sprint(values...)) }
func (l raftLogger) Errorf(format string, values ...any)   { l.Error(fmt.Sprintf(format, values...)) }
func (l raftLogger) Fatal(values ...any)                   { l.Panic(values...) }
func (l raftLogger) Fatalf(format string, values ...any)   { l.Panicf(format, values...) }
func (l raftLogger) Panicf(format string, values ...any)   { l.Panic(fmt.Sprintf(format, values...)) }
func (raftLogger) Panic(values ...any) {
	eventloop.CheckError(fmt.Errorf("raft assertion: %s", fmt.Sprint(values...)))
}
