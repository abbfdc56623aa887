# `mews put` fails if its input outlasts the retention time

- **Class:** other promise
- **Status:** fixed
- **Found by:** the outside review of 6c829ff
- **Test:** `TestAnUploadMayOutlastTheRetentionTime` in `client`
- **Format or protocol:** unchanged

**How it showed.** `mews put` without a transaction, given a slow stream, failed at the end with `missing-chunk`, and the input was spent. So did the
import of a large file on a busy cluster.

**Cause.** `Client.Upload` never asked the cluster to go on keeping the chunks that it had sent.

**Fix.** It does so eight times in each retention time, for as long as it runs.

**Cost.** One more request for an upload that takes over 100 ms, and then one every few minutes. Not measured.
