package replication

import (
	"fmt"
	"log/slog"
)

// raftLogger passes on raft's warnings. Its other lines narrate every election
// of every group, and the host logs what matters of those itself.
type raftLogger struct{ log *slog.Logger }

func (raftLogger) Debug(...any)                  {}
func (raftLogger) Debugf(string, ...any)         {}
func (raftLogger) Info(...any)                   {}
func (raftLogger) Infof(string, ...any)          {}
func (l raftLogger) Warning(v ...any)            { l.log.Warn(fmt.Sprint(v...)) }
func (l raftLogger) Warningf(f string, v ...any) { l.log.Warn(fmt.Sprintf(f, v...)) }
func (l raftLogger) Error(v ...any)              { l.log.Error(fmt.Sprint(v...)) }
func (l raftLogger) Errorf(f string, v ...any)   { l.log.Error(fmt.Sprintf(f, v...)) }
func (raftLogger) Fatal(v ...any)                { panic(broken{fmt.Sprint(v...)}) }
func (raftLogger) Fatalf(f string, v ...any)     { panic(broken{fmt.Sprintf(f, v...)}) }
func (raftLogger) Panic(v ...any)                { panic(broken{fmt.Sprint(v...)}) }
func (raftLogger) Panicf(f string, v ...any)     { panic(broken{fmt.Sprintf(f, v...)}) }

// broken is how raft says that one of its invariants does not hold.
type broken struct{ message string }

func (b broken) Error() string { return "raft: " + b.message }
