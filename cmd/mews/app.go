package main

import (
	"encoding/json"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/spf13/pflag"
)

// An app is what every command shares: the global flags, the standard streams
// and the connection to the cluster. Results go to stdout and progress to stderr.
type app struct {
	addr    string
	txn     string
	token   string
	home    string
	timeout time.Duration
	json    bool

	stdin          io.Reader
	stdout, stderr io.Writer

	conn io.Closer
}

// addFlags does not make the environment's values the flags' defaults, which
// help would print.
func (a *app) addFlags(flags *pflag.FlagSet) {
	flags.StringVar(&a.addr, "addr", "", "comma-separated `addresses` of any nodes ($MEWS_ADDR)")
	flags.StringVar(&a.txn, "txn", "", "the transaction to work in: an `ID` from begin ($MEWS_TXN)")
	flags.StringVar(&a.token, "token", "", "access token, for a cluster that asks for one ($MEWS_TOKEN)")
	flags.StringVar(&a.home, "home", "", "`directory` for open transactions ($MEWS_HOME, or ~/.mews)")
	flags.DurationVar(&a.timeout, "timeout", 30*time.Second, "give up on a call that makes no progress for this long")
	flags.BoolVar(&a.json, "json", false, "print results as JSON")

	a.addr, a.txn = os.Getenv("MEWS_ADDR"), os.Getenv("MEWS_TXN")
	a.token, a.home = os.Getenv("MEWS_TOKEN"), os.Getenv("MEWS_HOME")
}

// addrs lists the nodes that the user named.
func (a *app) addrs() ([]string, error) {
	addrs := strings.FieldsFunc(a.addr, func(r rune) bool { return r == ',' || r == ' ' })
	if len(addrs) == 0 {
		return nil, usagef(`no cluster to talk to: set MEWS_ADDR or --addr to HOST:PORT of any node ("mews dev" starts a cluster)`)
	}
	return addrs, nil
}

func (a *app) close() {
	if a.conn != nil {
		a.conn.Close()
	}
}

// printJSON prints a result as one line.
func (a *app) printJSON(result any) error {
	enc := json.NewEncoder(a.stdout)
	enc.SetEscapeHTML(false)
	return enc.Encode(result)
}

// report prints a one-line result: as JSON if that was asked for, or else as text.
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
