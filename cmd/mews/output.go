package main

import (
	"bufio"
	"encoding/json"
	"fmt"
	"strings"

	"github.com/dustin/go-humanize"
)

// An object is a small JSON result. Names and paths in any JSON result go through
// api.Escape, since JSON cannot hold bytes that are not UTF-8.
type object map[string]any

// printJSON prints a result as one line.
func (a *app) printJSON(result any) error {
	enc := json.NewEncoder(a.stdout)
	enc.SetEscapeHTML(false)
	return enc.Encode(result)
}

// report prints a result: as JSON if that was asked for, or else as text.
func (a *app) report(result any, format string, args ...any) error {
	if a.json {
		return a.printJSON(result)
	}
	_, err := fmt.Fprintf(a.stdout, format+"\n", args...)
	return err
}

// notef tells a person something that is not part of the result.
func (a *app) notef(format string, args ...any) {
	fmt.Fprintf(a.stderr, format+"\n", args...)
}

// A listing streams a result of any length, as lines or as one JSON array.
type listing struct {
	w       *bufio.Writer
	json    bool
	started bool
}

func (a *app) startList() *listing { return &listing{w: bufio.NewWriter(a.stdout), json: a.json} }

func (l *listing) add(item any, line string) error {
	if !l.json {
		_, err := fmt.Fprintln(l.w, line)
		return err
	}
	text, err := json.Marshal(item)
	if err != nil {
		return err
	}
	before := ",\n"
	if !l.started {
		before, l.started = "[", true
	}
	_, err = fmt.Fprintf(l.w, "%s%s", before, text)
	return err
}

func (l *listing) end() error {
	if l.started {
		fmt.Fprintln(l.w, "]")
	} else if l.json {
		fmt.Fprintln(l.w, "[]")
	}
	return l.w.Flush()
}

// count writes "1 file" or "2,000 files".
func count[N int | int64](n N, noun string) string {
	if n != 1 {
		noun += "s"
	}
	return humanize.Comma(int64(n)) + " " + noun
}

func trimNewline(s string) string { return strings.TrimSuffix(s, "\n") }
