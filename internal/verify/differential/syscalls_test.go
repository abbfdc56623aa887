package differential

import (
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"runtime/debug"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// A caller is the tool "syscalls", which is this test's binary under that name.
// Each argument is one system call on the file that was opened last, and each result goes to stderr.
type caller struct {
	fd, previous int
	mapping      []byte // which outlasts the descriptor, and is left for the exit to unmap
}

func syscallsMain(args []string) {
	debug.SetPanicOnFault(true)
	c := caller{fd: -1, previous: -1}
	for _, arg := range args {
		name, operands, _ := strings.Cut(arg, "=")
		first, second, _ := strings.Cut(operands, ",")
		result, err := c.call(name, first, second)
		fmt.Fprintln(os.Stderr, name, result, err)
	}
}

var openFlags = map[rune]int{'a': unix.O_APPEND, 'c': unix.O_CREAT, 't': unix.O_TRUNC, 'x': unix.O_EXCL}

func (c *caller) call(name, first, second string) (any, error) {
	switch name {
	case "open":
		return nil, c.open(first, second)
	case "stdout":
		c.fd = 1
		return nil, nil
	case "swap":
		c.fd, c.previous = c.previous, c.fd
		return nil, nil
	case "close":
		defer func() { c.fd = -1 }()
		return nil, unix.Close(c.fd)
	case "write":
		return unix.Write(c.fd, []byte(first+"\n"))
	case "pwrite":
		return unix.Pwrite(c.fd, []byte(first), 1)
	case "read":
		data := make([]byte, 1<<20)
		n, err := unix.Pread(c.fd, data, 0)
		return fmt.Sprintf("%d %.40q %x", n, data[:max(n, 0)], crc32.ChecksumIEEE(data)), err
	case "tell":
		return unix.Seek(c.fd, 0, io.SeekCurrent)
	case "fsync":
		return nil, unix.Fsync(c.fd)
	case "truncate":
		size, _ := strconv.ParseInt(first, 10, 64)
		return nil, unix.Ftruncate(c.fd, size)
	case "end", "fstat", "chmod", "map":
		return c.onRegularFile(name, first)
	case "peek", "poke", "msync":
		return c.onMapping(name, first)
	}
	return c.onNames(name, first, second)
}

func (c *caller) open(path, mode string) (err error) {
	flags := unix.O_RDONLY
	if strings.HasPrefix(mode, "rw") {
		flags = unix.O_RDWR
	} else if strings.HasPrefix(mode, "w") {
		flags = unix.O_WRONLY
	}
	for _, letter := range mode {
		flags |= openFlags[letter]
	}
	c.previous = c.fd
	c.fd, err = unix.Open(path, flags, 0o666)
	return err
}

// onRegularFile makes the calls whose results for a directory differ from one file system to the next.
// It tells a directory by an empty read, since a stat would make the mount rely on the file whatever came next.
func (c *caller) onRegularFile(name, operand string) (_ any, err error) {
	if _, err := unix.Pread(c.fd, nil, 0); err == unix.EISDIR {
		return nil, err
	}
	switch name {
	case "end":
		return unix.Seek(c.fd, 0, io.SeekEnd)
	case "chmod":
		mode, _ := strconv.ParseUint(operand, 8, 32)
		return nil, unix.Fchmod(c.fd, uint32(mode))
	case "map":
		c.mapping, err = unix.Mmap(c.fd, 0, 4096, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
		return nil, err
	}
	var stat unix.Stat_t
	err = unix.Fstat(c.fd, &stat)
	return fmt.Sprintf("size %d mode %o links %d", stat.Size, stat.Mode, stat.Nlink), err
}

// onMapping touches only the first byte, since what is stored past the end of a file is not defined.
func (c *caller) onMapping(name, operand string) (_ any, err error) {
	defer func() {
		if recover() != nil { // There is no mapping, or the file is empty.
			err = unix.EFAULT
		}
	}()
	switch name {
	case "poke":
		c.mapping[0] = operand[1]
	case "msync":
		return nil, unix.Msync(c.mapping, unix.MS_SYNC)
	}
	return c.mapping[0], nil
}

func (c *caller) onNames(name, first, second string) (any, error) {
	switch name {
	case "rename":
		if info, err := os.Lstat(first); err == nil && info.IsDir() {
			return nil, unix.EISDIR // A mount may answer EXDEV for a directory, so those are left to mv.
		}
		return nil, unix.Rename(first, second)
	case "unlink":
		return nil, unix.Unlink(first)
	case "remove":
		return nil, unix.Unlinkat(c.fd, first, 0)
	case "mkdir":
		return nil, unix.Mkdirat(c.fd, first, 0o777)
	case "create":
		_, err := unix.Openat(c.fd, first, unix.O_WRONLY|unix.O_CREAT|unix.O_EXCL, 0o666)
		return nil, err
	case "list":
		return c.list()
	}
	panic("no such call: " + name)
}

// list is rewinddir, and then readdir to the end.
func (c *caller) list() (names []string, err error) {
	_, err = unix.Seek(c.fd, 0, io.SeekStart)
	for buffer, n := make([]byte, 4096), 1; err == nil && n > 0; {
		if n, err = unix.ReadDirent(c.fd, buffer); err == nil {
			_, _, names = unix.ParseDirent(buffer[:n], -1, names)
		}
	}
	slices.Sort(names)
	return names, err
}
