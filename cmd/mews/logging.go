package main

import (
	"cmp"
	"io"
	"log/slog"
	"os"

	"github.com/spf13/pflag"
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
