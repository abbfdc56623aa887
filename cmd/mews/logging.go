package main

import (
	"cmp"
	"fmt"
	"io"
	"log/slog"
	"os"
	"strings"

	"github.com/spf13/pflag"
	"google.golang.org/grpc/grpclog"
)

// logging holds the flags that shape a node's log.
type logging struct{ level, format string }

func (l *logging) addFlags(flags *pflag.FlagSet) {
	flags.StringVar(&l.level, "log-level", "", "the least `level` to log: debug, info, warn or error (default $MEWS_LOG, or info)")
	flags.StringVar(&l.format, "log-format", "text", "log lines as `text` or json")
}

func (l *logging) logger(w io.Writer) (*slog.Logger, error) {
	var level slog.Level
	if name := cmp.Or(l.level, os.Getenv("MEWS_LOG"), "info"); level.UnmarshalText([]byte(name)) != nil {
		return nil, usagef("--log-level and MEWS_LOG are debug, info, warn or error, not %q", name)
	}
	switch options := (&slog.HandlerOptions{Level: level}); l.format {
	case "text", "":
		return slog.New(slog.NewTextHandler(w, options)), nil
	case "json":
		return slog.New(slog.NewJSONHandler(w, options)), nil
	}
	return nil, usagef("--log-format is text or json, not %q", l.format)
}

// logGRPC puts the errors of gRPC and its JSON gateway in the node's log, unless someone is debugging
// gRPC itself. They are warnings there, for a client causes one just by hanging up early.
func logGRPC(log *slog.Logger) {
	if os.Getenv("GRPC_GO_LOG_SEVERITY_LEVEL") == "" {
		grpclog.SetLoggerV2(grpcLog{grpclog.NewLoggerV2(io.Discard, io.Discard, os.Stderr), log})
	}
}

type grpcLog struct {
	grpclog.LoggerV2 // for what is fatal
	log              *slog.Logger
}

func (g grpcLog) Error(v ...any)            { g.warn(fmt.Sprint(v...)) }
func (g grpcLog) Errorln(v ...any)          { g.warn(fmt.Sprintln(v...)) }
func (g grpcLog) Errorf(f string, v ...any) { g.warn(fmt.Sprintf(f, v...)) }
func (g grpcLog) warn(text string)          { g.log.Warn("gRPC failed", "err", strings.TrimSpace(text)) }
