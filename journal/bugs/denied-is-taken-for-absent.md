# "Denied" is taken for "absent"

- **Class:** wrong answer
- **Status:** fixed
- **Found by:** the outside review of 6c829ff
- **Test:** `TestDeniedIsNotTakenForAbsent` in `cmd/mews`
- **Format or protocol:** tokens that exist gain that right once the nodes are upgraded; nothing need be done

**How it showed.** `git grep x -- svc lib`, with a token that could not read `lib`, printed the matches in `svc` and exited with 0. With a token for
one subdirectory, the `.gitignore` above it was not honoured, and `.env` landed.

**Cause.** Both git and the mount read a refusal as a missing file.

**Fix.** Git fails for a path that was named and may not be read. A token may read the `.gitignore` and `.mewsignore` of each directory on the way to
a path that it can write.

At first that also showed the target of a link with such a name, and the entry of a directory. Now it holds only for a plain file
(`TestOnlyTheIgnoreFilesThatRuleAWriterAreOpenToIt` in `internal/service/guard`). The token can still tell that something is there, and when it changes.

**Cost.** A narrow token sees those two files, and conflicts when one that it has relied on changes.
