# A bare rename passes for an edit that was set aside

- **Class:** lost data
- **Status:** fixed
- **Found by:** the developer who was fixing the bugs beside it
- **Test:** `TestScripts/set-aside` in `client`
- **Format or protocol:** unchanged

**How it showed.** A task renamed `d` to `r` and edited `r/b`, and another commit changed `d/b`. After the retry, the task moved the files one by one. The commit landed without the edit, and nothing said so.
So it did if the task moved `d/b` out of the way before it renamed `d` again, or moved back a file that the other had renamed.

**Cause.** Any file that was moved to a path from elsewhere stood for the edit that was set aside there. And when a directory was renamed, the gap that an earlier rename had left in it became a plain removal, which stands for an edit too.

**Fix.** A file of the tree that is only moved never stands for something that the task wrote. The gap keeps its mark through a rename of its directory.

**Cost.** A task that does mean to replace its edit with another file of the tree has to drop the path too.
