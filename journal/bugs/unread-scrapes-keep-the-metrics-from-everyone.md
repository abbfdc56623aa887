# Unread scrapes keep the metrics from everyone

- **Class:** other promise
- **Status:** fixed
- **Found by:** the outside review of 6c829ff
- **Test:** `TestUnreadScrapesDoNotKeepTheMetricsFromOthers` in `internal/service/guard`
- **Format or protocol:** unchanged

**How it showed.** Four connections asked for `/metrics` again and again, and read nothing. Every other scrape then got status 503.

**Cause.** Four scrapes are served at once, whoever asks, and a reply could take for ever to write.

**Fix.** An identity may have two under way, and each must be read within ten seconds.

**Cost.** A third scrape at the same moment under one identity is refused.
