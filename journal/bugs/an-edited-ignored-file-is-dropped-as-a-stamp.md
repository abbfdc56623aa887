# An ignored file that a failed task has edited is dropped as a stamp

- **Class:** lost data
- **Status:** partly fixed
- **Found by:** the author of a fix, while testing it
- **Test:** `TestAnEditedFileThatGoesAsAStampIsCopied` in `cmd/mews`; `TestAnIgnoredFileOutlastsAFailedTaskThatAppendedToIt` and `TestALargeFileThatAScriptHasRewrittenIsCopiedBeforeItGoes` are expected to fail
- **Format or protocol:** a layer's index marks the files that were edited. Nothing needs doing.
- **Known issue:** If a task changes the tree, edits an ignored file that an earlier task left, and then fails, that file can be dropped as a stamp, even if the task had run `mews commit`. Packages and settings are spared. The next task warns and keeps a copy, while there is room, of a file that was changed in place, or edited by hand in no ignored directory. Any other that was rewritten whole is taken for a product, and may go with no warning or copy. So may an edited one, if the work is resumed and lands but its ignored files are not kept. Keep what you cannot make again outside the mount.

**How it showed.** After `echo 2 > f; echo more >> notes.o; exit 3`, the next task had no `notes.o`.

**Cause.** [A stamp must not outlast work that did not land](a-stamp-outlives-work-that-did-not-land.md), and a file that was written after a change to the tree may be one. The layer keeps only its last content, so it drops the file.

**Fix.** The mount that drops stamps first copies what may be data, as the failed task left it, and says where. That is an inherited file that was changed in place, one in no ignored directory that was read and then
written again by hand, as by `sed -i`, and an inherited database with its log. Of the other inherited files that go, it copies the smallest mebibyte and says nothing. What a task is shown has not changed.

**What is left.** The file is still missing from the next task. To put its earlier content back was rejected without being built, since [the same for a move](an-old-stamp-comes-back-from-a-move-that-does-not-land.md) made a task commit a wrong product:
an old stamp passes for that of the failed task's newer product. Nor is that safe when the layer keeps nothing else of that task's, since the product may be outside the mount.
To keep the file as the task left it is wrong too: `echo 2 > f; echo done >> steps.o` makes the same requests as an edit of notes.

A script that reads a file and writes it afresh does what a build does to its dependency files and caches. To copy all of those would cost each such build that fails a warning and a large copy.

**Cost.** The next mount makes the copies as it starts, and again if it is cut short or a failed move has already caused one. A real stamp that is appended to, or read and rewritten by hand, causes a warning.
So does a build's own database or log, but for Ninja's. Not measured.
