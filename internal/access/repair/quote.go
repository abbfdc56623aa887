package repair

import (
	"fmt"
	"regexp"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/kestrel-works/mews/workspace"
)

var plainWord = regexp.MustCompile(`^[\w./][\w./@+,:-]*$`)

// ShellWord quotes a name for a command that a model is told to run. Another agent may have chosen that name,
// so nothing in it may be shell syntax, or end the line or the backquotes that the command stands in.
func ShellWord(name string) string {
	awkward := func(r rune) bool { return r == '`' || r == '\'' || r == utf8.RuneError || !unicode.IsPrint(r) }
	if plainWord.MatchString(name) {
		return name
	} else if !strings.ContainsFunc(name, awkward) {
		return "'" + name + "'"
	}
	var word strings.Builder
	for _, b := range []byte(name) {
		if b >= utf8.RuneSelf || b == '\\' || awkward(rune(b)) {
			fmt.Fprintf(&word, `\%03o`, b)
		} else {
			word.WriteByte(b)
		}
	}
	return "$'" + word.String() + "'"
}

// argument is a path as one of mews's commands takes it.
func argument(p workspace.Path) string {
	if strings.HasPrefix(string(p), "-") {
		p = "/" + p
	}
	return ShellWord(string(p))
}
