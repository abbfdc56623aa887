// Package differential compares a mount with a plain directory. It holds only a test, which knows the promises
// and nothing of how the mount keeps them.
//
// In each round, random programs run at once on one small tree, through "mews run" or "mews mount", while others
// commit there. Each program prints all that it sees, and writes what depends on it. Then each one that landed
// runs again on a plain directory, which holds the tree as the commit before its own left it. It must print the
// same, and leave the same tree, but for new paths that git says are ignored.
//
//	program_test.go    draws the programs from a seed
//	syscalls_test.go   the tool with which they make raw system calls
//	mounted_test.go    runs one through mews
//	round_test.go      runs many, while others commit
//	plain_test.go      runs one on a plain directory
//	check_test.go      compares the two
//	layer_test.go      runs programs in turn, with hard links, and with the ignored files of the one before
//	rules_test.go      changes the ignore rules before and after a retry in place
//	inplace_test.go    keeps one mount through retries, commits and runs of --verify, beside a background scan
//	interrupted_test.go commits or kills at any moment, leaves jobs, and has commands share a file with other writers
package differential
