# `git rev-parse` takes a path for `HEAD`

- **Class:** wrong answer
- **Status:** fixed
- **Found by:** a tester of the clients
- **Test:** the case "a path is not taken for HEAD" in `cmd/mews/run_git_test.go`
- **Format or protocol:** unchanged

**How it showed.** In a run, `git rev-parse --verify -q docs` printed the hash of `HEAD` if there was a directory of that name, so a script took it for a branch. `git describe docs` did likewise.

**Cause.** An operand that is no revision was taken for a path, and `HEAD` supplied, as is right for `git log`.

**Fix.** `rev-parse`, `describe`, `merge-base` and `cat-file` take no operand for a path.

**Cost.** `git rev-parse PATH` fails, where the real git would print the path back.
