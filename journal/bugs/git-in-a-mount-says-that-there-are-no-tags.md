# Git in a mount says that there are no tags

- **Class:** wrong answer
- **Status:** partly fixed
- **Found by:** a tester of the clients
- **Test:** `TestGitInAMountAnswersQuestionsAboutTags` in `cmd/mews`, whose last case is expected to fail
- **Format or protocol:** unchanged
- **Known issue:** In a run, `git for-each-ref`, `git show-ref` and `git rev-parse --tags` leave out the imported tags unless they are asked for tags alone, and may list references of mews's own under `refs/replace`. So `go build` stamps no tag's version. Ask for `refs/tags`, or use `git tag` or `git describe`.

**How it showed.** `git tag --points-at HEAD`, `for-each-ref refs/tags` and `rev-parse --tags` printed nothing, with exit 0, although `git tag` listed the imported tags.
Beside that, `git diff --find-copies-harder` with no revision missed a copy, where the guide says that it is refused.

**Cause.** Only a plain listing went to the history. The rest ran in a miniature of the task's changes, which has no tags.

**Fix.** Every question that is about tags alone goes to the history, which also resolves the revisions of `--contains`, `--merged` and `--points-at`. The option of `diff` is refused.

**What remains.** A question about both branches and tags. Neither miniature has all the references, and neither plain remedy is safe, since `go build` asks just that, with `--merged`, for each program.
To send it to the history would walk every commit that the cluster keeps, at about a second for each 4,000. To refuse it would stop a question that mostly gets the right answer. Neither was built.

**Cost.** A question about tags that names `HEAD` makes that walk, as `git describe` does.
