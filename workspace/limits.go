package workspace

// The limits of the tree and of one commit. Past one, the error names it and nothing changes.
const (
	MaxNameBytes = 255
	MaxPathBytes = 4096
	MaxFileBytes = 16 << 30

	// MaxInlineBytes is the most content that is kept beside its entry. The rest goes in chunks.
	MaxInlineBytes = 64 << 10
	// MaxChunkBytes is the size of every chunk that the SDK cuts, but for a file's last.
	MaxChunkBytes = 1 << 20
	// MaxFileChunks leaves other clients room to cut chunks of half the size.
	MaxFileChunks = 2 * MaxFileBytes / MaxChunkBytes

	// MaxPatchBytes bounds the text that one commit appends to one file, or swaps in it.
	MaxPatchBytes = 4 << 20
	MaxPatches    = 1000
	// MaxSwapFileBytes is the largest file in which text can be swapped.
	MaxSwapFileBytes = 16 << 20

	// MaxChanges counts every entry that a commit makes, writes, removes or moves.
	MaxChanges = 100_000
	// MaxChangedPathBytes bounds the paths of those entries together. A moved one counts under both its names.
	MaxChangedPathBytes = 64 << 20

	MaxReads        = 1_000_000
	MaxSearches     = 1000
	MaxPatternBytes = 8 << 10
	// MaxShownLineBytes is how much of a matching line a search returns.
	MaxShownLineBytes = 4 << 10

	MaxMessageBytes = 64 << 10
	MaxAuthorBytes  = 256
	// MaxRequestBytes bounds one encoded request. The SDK stays under it by moving content to chunks.
	MaxRequestBytes = 256 << 20
	// MaxRequestElements bounds the nested messages and items of lists in one request.
	MaxRequestElements = 2_500_000
)
