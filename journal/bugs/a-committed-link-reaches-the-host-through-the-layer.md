# A committed link reaches the host through a link in the layer

- **Class:** security
- **Status:** fixed
- **Found by:** the outside review of 6c829ff
- **Test:** `TestALinkOfTheTreeDoesNotLeadOutThroughTheLayer` in `cmd/mews`
- **Format or protocol:** unchanged

**How it showed.** With `NOTES -> .venv/bin/python` committed, and a virtual environment inherited, `echo x >NOTES` overwrote the host's interpreter.

**Cause.** The check of a link took its last name from the entries that the mount had already shown, and an inherited link was not yet one.

**Fix.** The last name is looked for in the layer too.

**Cost.** None.
