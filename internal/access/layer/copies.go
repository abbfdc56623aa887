package layer

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/kestrel-works/mews/workspace"
)

// productsFile lists the copies that [ThinCopies] removes. Its first item is the size of the rest.
const productsFile = "products"

// KeepCopies copies the content of each path to dir/files/PATH. [Usage] then tells of dir as it does of a layer.
// Those that nothing shows to be data are most likely products.
func KeepCopies(dir string, contents map[workspace.Path]string, isData func(workspace.Path) bool) (err error) {
	var size, data int64
	var products []byte
	for p, content := range contents {
		copied, copyErr := copyFile(content, filepath.Join(dir, "files", string(p)))
		copied = (copied + 4095) &^ 4095
		if size, err = size+copied, cmp.Or(err, copyErr); isData(p) {
			data += copied
		} else {
			products = append(append(products, 0), p...)
		}
	}
	return cmp.Or(err, os.MkdirAll(dir, 0o700),
		os.WriteFile(filepath.Join(dir, "size"), strconv.AppendInt(nil, size, 10), 0o600),
		os.WriteFile(filepath.Join(dir, productsFile), append(strconv.AppendInt(nil, data, 10), products...), 0o600))
}

// ThinCopies removes the products from what [KeepCopies] has made, and leaves the time of dir as it is. What it cannot remove goes later, with dir.
func ThinCopies(dir string) {
	list, _ := os.ReadFile(filepath.Join(dir, productsFile))
	items := strings.Split(string(list), "\x00")
	if len(items) == 1 {
		return
	}
	for _, p := range items[1:] {
		_ = os.Remove(filepath.Join(dir, "files", p))
	}
	_ = os.WriteFile(filepath.Join(dir, "size"), []byte(items[0]), 0o600)
	_ = os.Truncate(filepath.Join(dir, productsFile), 0)
}

// copyFile returns the space that the copy takes. It leaves a hole for each long run of zeros, as a sparse file has.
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
	var at int64
	for block := make([]byte, 64<<10); err == nil; {
		var n int
		if n, err = source.Read(block); bytes.Count(block[:n], []byte{0}) < n {
			_, err = copied.WriteAt(block[:n], at)
			size += int64(n)
		}
		at += int64(n)
	}
	if errors.Is(err, io.EOF) {
		err = copied.Truncate(at)
	}
	return size, cmp.Or(err, copied.Close())
}
