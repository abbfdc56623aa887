package mcp

// A description says what the transaction comes to rely on, since that is what the model has to weigh.

func (s *session) addReferenceTools() {
	add(s, "read_text_file", looks, inTxn(s, s.readText),
		"Read a text file, or some lines of it. A reply holds 64 KiB, and says how to get the rest. Any later change to the file is a conflict.")
	add(s, "read_file", looks, inTxn(s, s.readText), "The old name of read_text_file.")
	add(s, "read_multiple_files", looks, inTxn(s, s.readMany),
		"Read several text files from one state of the tree. One that cannot be read does not stop the others.")
	add(s, "read_media_file", looks, inTxn(s, s.readMedia),
		"Read an image, a sound or another binary file of up to 3 MiB, in base64 with its MIME type.")
	add(s, "get_file_info", looks, inTxn(s, s.fileInfo),
		"Show the kind, size, permissions and time of a path. This counts as reading it.")

	add(s, "write_file", changes, changing(s, s.write),
		"Make a file, or replace all that it holds, which you must have read first. Missing directories are made too.")
	add(s, "edit_file", changes, changing(s, s.edit),
		"Replace pieces of a text file, and show the diff. Each oldText must be there exactly once, or no edit is made. This counts as reading the file.")
	add(s, "create_directory", adds, changing(s, s.mkdir),
		"Make a directory and its parents, unless they are there already.")
	add(s, "move_file", changes, changing(s, s.move),
		"Move or rename a file or a directory. The destination must not exist.")

	add(s, "list_directory", looks, searching(s, s.list),
		"List the names in a directory, each marked [FILE] or [DIR]. A name that comes or goes there is a conflict, but an edit is not.")
	add(s, "list_directory_with_sizes", looks, searching(s, s.listSizes),
		"List a directory with the size of each file. This counts as reading every one of them, so prefer list_directory.")
	add(s, "directory_tree", looks, searching(s, s.tree),
		"Show what is under a directory as JSON, to the depth that fits in a reply. This counts as listing each directory shown, so prefer search_files.")
	add(s, "search_files", looks, searching(s, s.searchFiles),
		"Find paths by a glob, such as **/*.go. Only a matching path that comes or goes is a conflict.")
	add(s, "list_allowed_directories", looks, s.allowed,
		"Show the directories that you may use. Paths are absolute, or relative to the top of the tree.")
}

func (s *session) addSharingTools() {
	add(s, "grep", looks, searching(s, s.grep),
		"Find lines in the files under a path. It is quick on a tree of any size, and only a change to the result is a conflict, so prefer it to reading files.")
	add(s, "peek", looks, s.peek,
		"Show a file as the newest commit left it, without your staged changes. This is never a conflict. Use it with swap and append on files that many agents change.")
	add(s, "append", adds, changing(s, s.append),
		"Add text to the end of whatever a file holds at your commit, making it if need be. Others' changes to it are no conflict, unless you also read it.")
	add(s, "swap", changes, changing(s, s.swap),
		"Replace text that must be in a file exactly once at your commit. Changes elsewhere in it are no conflict, unless you also read it. Swap whole lines where you can.")
}

func (s *session) addTransactionTools() {
	add(s, "begin", adds, s.begin,
		"Start a transaction, before the first read of a task. Later calls see one consistent tree, and their changes wait for commit.")
	add(s, "diff", looks, s.diff, "Show the changes that the transaction has staged.")
	add(s, "check", looks, s.check, "Show the conflicts that commit would meet now, with what the others changed.")
	add(s, "commit", changes, s.commit,
		"Land all the staged changes, or none if something that you relied on has changed. Your work is kept either way.")
	add(s, "retry", adds, s.retry,
		"After a conflict, carry your reads and staged changes to the present, and learn what is left to do. Set show, so that the diffs in the reply count as seen.")
	add(s, "drop", changes, s.drop,
		"Give up a path that retry has named: your change to it, and your reliance on it. At any time, take back your swaps and appends to a file, or your move of a directory.")
	add(s, "abort", changes, s.abort, "End the transaction, and throw away all its staged changes.")
	add(s, "outcome", changes, s.outcome,
		"Learn for certain whether a change landed, after a reply has said that its outcome is unknown. If it has not landed yet, it never will.")
}
