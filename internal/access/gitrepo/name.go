package gitrepo

import (
	"errors"
	"regexp"
	"strings"
)

// Git guards a few names under every spelling that some file system takes for the same: in any
// case; with the code points that HFS+ ignores; and for NTFS, as a short name, before trailing
// dots, spaces or a stream's name, or between backslashes.
var (
	dotGit        = regexp.MustCompile(`(^|\\)(\.git|git~1)[. ]*($|:|\\)`)
	dotModules    = regexp.MustCompile(`(^|\\)(\.gitmodules|gitmod~[1-4]|` + hashedNames("gi7eba") + `)[. ]*($|:)`)
	dotAttributes = regexp.MustCompile(`^(\.gitattributes|gitatt~[1-4]|` + hashedNames("gi7d29") + `)[. ]*($|:)`)
)

// hashedNames matches NTFS's last resort for a short name: eight bytes of a prefix, a tilde and a number.
func hashedNames(prefix string) string {
	var forms []string
	for n := range len(prefix) + 1 {
		forms = append(forms, prefix[:n]+"~[1-9]"+strings.Repeat("[0-9]", len(prefix)-n))
	}
	return strings.Join(forms, "|")
}

// CheckPath says why git fsck would reject a tree that has a file, or a symbolic link, at path.
func CheckPath(path string, isLink bool) error {
	for more := true; more; {
		var name string
		name, path, more = strings.Cut(path, "/")
		switch name = strings.Map(fold, name); {
		case !strings.Contains(name, ".git") && !strings.Contains(name, "~"):
		case dotGit.MatchString(name):
			return errors.New("git allows no name that a file system could take for .git")
		case (more || isLink) && dotModules.MatchString(name):
			return errors.New("git allows .gitmodules only as a file")
		case more && dotAttributes.MatchString(name):
			return errors.New("git does not allow .gitattributes as a directory")
		}
	}
	return nil
}

// InDotGit reports whether some file system could take a name in path for .git.
func InDotGit(path string) bool {
	for name := range strings.SplitSeq(strings.Map(fold, path), "/") {
		if dotGit.MatchString(name) {
			return true
		}
	}
	return false
}

func fold(r rune) rune {
	switch {
	case 'A' <= r && r <= 'Z':
		return r - 'A' + 'a'
	case 0x200c <= r && r <= 0x200f, 0x202a <= r && r <= 0x202e, 0x206a <= r && r <= 0x206f, r == 0xfeff:
		return -1
	case r == 0xfffd, r == 0xfffe, r == 0xffff:
		return ':' // git takes bad UTF-8 for the end of a name
	}
	return r
}
