# What a JSON caller gets

**The problem.** A file over 64 KiB is stored as chunks, and an appended one as chunks and a tail. The JSON API showed
that form, so `jq -r '.content.data | @base64d'` printed only the tail, or rubbish for a missing field, with status 200.
A script that then wrote the file back lost it. Even an empty file gave rubbish, since protobuf leaves out empty fields.

**Options.** Documenting it leaves the mistake silent. Refusing every file in chunks is safe, but makes each script
fetch chunks for a file of 100 KiB. Joining chunks in the gateway would change the gRPC path, where clients fetch
from the nearest replica and check hashes themselves.

**The choice.** The HTTP handler joins them, by ordinary calls with the caller's token, so there is no second set of
rules. It stops at 16 MiB a reply: a listing is cut into shorter pages, and a single larger file is an error that names
`/v1/cat`. Emitting all default values was rejected, because a listing of names would then claim that every size is 0.

**Asking without aborting** is a new call and not a field of `Outcome`: an older node would ignore the field, and abort.
It sends an empty amendment through the outcome shard's log. That costs a write, as `Outcome` does, and in return it shares
the rules for IDs that are closed or forgotten, where reading the record alone would say "undecided" of a forgotten commit.

**`read` still refuses `txn`**, although `commit` and `check` take all of `begin`'s reply. Accepting it would suggest that
the server remembers the read.
