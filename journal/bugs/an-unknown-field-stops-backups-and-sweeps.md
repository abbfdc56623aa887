# A file with an unknown field stops backups, searches and sweeps

- **Class:** security
- **Status:** fixed
- **Found by:** the outside review of 6c829ff
- **Test:** `TestAnUnknownFieldIsRefusedAtAnyDepth` in `internal/service/guard`, `TestContentThatWasStoredWithUnknownFieldsCanBeRead` in `api`
- **Format or protocol:** a gRPC request with an unknown field is refused as `invalid`, so upgrade the nodes before the clients

**How it showed.** A token for one directory committed a file whose `Content` had 5 MiB in a field that the API lacks. From then on nobody could back up, export or search the root, and every sweep failed.

**Cause.** Protobuf keeps unknown fields, and only a `Change` itself was checked for them. They passed every size limit and were stored, and content that unpacked to over 4 MiB was then taken for damaged.

**Fix.** The gRPC door already walked each request to count its elements. It now refuses one with an unknown field at any depth, as the JSON door does, and one that the walk cannot follow. Content that is already stored is read, and its unknown fields are dropped. A leader refuses a log entry of over 128 MiB, which no test reaches now that the door is shut.

**Cost.** A client that is newer than the cluster cannot send it a field that it may ignore. No speed was measured; there is no further pass over the request.
