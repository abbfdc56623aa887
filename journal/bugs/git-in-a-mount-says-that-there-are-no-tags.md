# Git in a mount says that there are no tags

- **Class:** wrong answer
- **Status:** partly fixed
- **Found by:** a tester of the clients
- **Test:** `TestGitInAMountAnswersQuestionsAboutTags` in `cmd/mews`, whose last case is expected to fail, as is `TestGitBelowARepositorysTopKnowsWhichTagsAreMerged`
- **Format or protocol:** the answer that git gets from its mount has one more field
- **Known issue:** In a run whose top is above an imported repository, `git tag` and the like may list none of its tags. In one whose top is below the repository's, `--merged` leaves out the tags whose commits did not touch that directory. Start the run at the repository's top.

**How it showed.** `git tag --points-at HEAD`, `for-each-ref refs/tags` and `rev-parse --tags` printed nothing, with exit 0, although `git tag` listed the imported tags.
Beside that, `git diff --find-copies-harder` with no revision missed a copy, where the guide says that it is refused.

**Cause.** Only a plain listing went to the history. The rest ran in a miniature of the task's changes, which has no tags.

**Fix.** Every question that is about tags alone goes to the history, which also resolves the revisions of `--contains`, `--merged` and `--points-at`. The option of `diff` is refused.
A question about both branches and tags, which `go build` asks for each program, stays in the miniature of the task's changes. That borrows the imported history, directly under the snapshot's commit.
So it has every reference, and knows which leads to which, with no walk through the cluster's commits. A filter that counts back through those is refused, and so is `git log --glob`, which listed from `HEAD`.
The references under `refs/replace` are left out of the lists.

**What remains.** A history below the top is known only once some command has come upon it. To find it takes a listing of every file under the top, since searches pass over its name.
`go build` runs `git tag -l`, so every run that builds a program in a large tree with no history of its own would pay for that listing. It was not built.
Below the top, the history is narrowed to the commits that touched that directory, so a tag on another counts as not merged; no fix was tried.
`git show-ref -s` and `for-each-ref 'refs/**'` still list `refs/replace`.

**Cost.** A question about tags alone that names `HEAD` walks every commit that the cluster keeps, as `git describe` does. A list of all references fetches the imported commits, once for each host.
