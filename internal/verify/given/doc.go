// Package given tests that no commit lands over a conflict whose change was not given to the caller.
//
// A trial works in one kept transaction through the SDK, the command line, an MCP server and a
// mount, while others commit and it retries. Every line that anyone writes has a unique marker.
// The oracle knows only the committed trees, the commands that were run and what they printed.
// It asks mews nothing about the transaction, so it cannot share a mistake with its bookkeeping.
package given
