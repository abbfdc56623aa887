package layer

import (
	"cmp"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"

	"github.com/kestrel-works/mews/workspace"
)

// KeepCopies copies the content of each path to dir/files/PATH. [Usage] then tells of dir as it does of a layer.
func KeepCopies(dir string, contents map[workspace.Path]string) (err error) {
	var size int64
	for p, content := range contents {
		copied, copyErr := copyFile(content, filepath.Join(dir, "files", string(p)))
		size, err = size+(copied+4095)&^4095, cmp.Or(err, copyErr)
	}
	return cmp.Or(err, os.MkdirAll(dir, 0o700), os.WriteFile(filepath.Join(dir, "size"), strconv.AppendInt(nil, size, 10), 0o600))
}

func copyFile(from, to string) (size int64, _ error) {
	source, err := os.Open(from)
	if errors.Is(err, fs.ErrNotExist) { // there is nothing to lose
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	defer source.Close()
	if err := os.MkdirAll(filepath.Dir(to), 0o700); err != nil {
		return 0, err
	}
	copied, err := os.OpenFile(to, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return 0, err
	}
	size, err = io.Copy(copied, source)
	return size, cmp.Or(err, copied.Close())
}
