// Package search lets ordinary search tools run in a mount and rely only on what they find.
//
// It does not stand in for them. The mount sees from a process's arguments that it is rg, grep or find. When that
// process first lists a directory, the servers are asked what could match under it, and the process is shown a tree
// that has only those entries. The real tool then prints what it would have printed for the whole tree:
//
//	rg -n Dial -g '*.go'      the servers find "Dial" -n in files like "**/*.go"
//	                          rg is shown app/main.go, lib/net.go and the ignore files above them
//	                          the transaction relies on the servers' result, and has read the ignore files
//
// Two rules make that safe. A query must find all that the tool could print, and may find more, since the tool does
// its own matching. And a file is covered, so that the tool reads it unrecorded, only if the query's result settles
// all that the tool prints for it. So with -C3 the servers still say which files to show, but each is then a read.
//
// Only what is on a list of known options is understood. Anything else gets the whole tree: slow, but right.
package search
