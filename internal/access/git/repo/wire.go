package repo

import (
	"errors"
	"fmt"
	"slices"
	"strconv"

	"github.com/kestrel-works/mews/internal/access/git/mini"
)

// Each commit holds all that the task had changed by then, so a state has the same content many times. It travels once.

// mostHeld bounds the contents of a state, so that it fits in one call to the mount.
const mostHeld = 160 << 20

// A packed is a state in which each file's Data is the place of its content in a list, in decimal.
type packed struct {
	State    State
	Contents [][]byte
}

func pack(s State) (p packed) {
	type identity struct {
		first  *byte
		length int
	}
	places := map[identity]int{} // copies of a content share their bytes, as they do after unpack and in a miniature
	p.State = s.mapFiles(func(f mini.File) mini.File {
		if len(f.Data) == 0 {
			return f
		}
		id := identity{&f.Data[0], len(f.Data)}
		if _, ok := places[id]; !ok {
			places[id], p.Contents = len(p.Contents), append(p.Contents, f.Data)
		}
		return mini.File{Mode: f.Mode, Data: strconv.AppendInt(nil, int64(places[id]), 10)}
	})
	return p
}

func (p packed) unpack() (_ State, err error) {
	s := p.State.mapFiles(func(f mini.File) mini.File {
		if place, bad := strconv.Atoi(string(f.Data)); bad == nil && place >= 0 && place < len(p.Contents) {
			f.Data = p.Contents[place]
		} else if len(f.Data) > 0 {
			err = errors.New("git has sent a file without its content")
		}
		return f
	})
	return s, err
}

// mapFiles returns a copy with fn applied to every file.
func (s *State) mapFiles(fn func(mini.File) mini.File) State {
	c := *s
	c.Commits, c.Stashes = slices.Clone(s.Commits), slices.Clone(s.Stashes)
	all := []*mini.Files{&c.Index, &c.Under, &c.Displaced}
	for i := range c.Commits {
		all = append(all, &c.Commits[i].Files)
	}
	for i := range c.Stashes {
		stash := &c.Stashes[i]
		all = append(all, &stash.Head, &stash.Index, &stash.Work, &stash.Untracked, &stash.Under)
	}
	for _, files := range all {
		if *files == nil {
			continue
		}
		mapped := make(mini.Files, len(*files))
		for p, f := range *files {
			mapped[p] = fn(f)
		}
		*files = mapped
	}
	return c
}

// Check reports why the mount would refuse a state, so that a command can stop before it has written anything.
func (s *State) Check() error {
	size := 0
	for _, content := range pack(*s).Contents {
		size += len(content)
	}
	if size > mostHeld {
		return fmt.Errorf("git in a mews mount holds at most %d MiB of versions of files. Leave large files out of git: the work tree lands without it", mostHeld>>20)
	}
	return s.check()
}
