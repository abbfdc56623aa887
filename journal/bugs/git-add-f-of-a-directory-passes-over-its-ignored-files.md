# `git add -f` of a directory passes over its ignored files

- **Class:** lost data
- **Status:** fixed
- **Found by:** a tester of the clients
- **Test:** the case "add -f takes no directory, whose ignored files it would miss" in `cmd/mews/run_git_test.go`
- **Format or protocol:** unchanged

**How it showed.** A task rebuilt a `dist` that is both committed and ignored, and ran `git add -f dist`, which exited with 0. The old bundle's removal and the new index landed, and the new bundle did not.

**Cause.** Git sees a local file only if it is named by itself, and only then was `add -f` refused.

**Fix.** `add -f` of a directory, a pattern or everything is refused too, and says how to have ignored files land.

**Cost.** That holds even where there is no ignored file, since to look would make the task rely on the listings. There `git add` without `-f` does the same.
