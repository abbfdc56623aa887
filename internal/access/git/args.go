package git

import (
	"path/filepath"
	"slices"
	"strings"
)

// args is a command's arguments, parsed just enough to tell what it is about. Git itself parses them for real.
type args struct {
	words    []string
	options  []option
	operands []int // the places in words of those that are not options
	dashes   int   // how many operands come before "--", or -1 if there is none
}

type option struct {
	name, value string // name is with its dashes, and one letter if it is short
	at          int    // the place of the word that ends with the value
}

// parse takes the options that need a value, which may be the next word. One that ends in "=" takes only an attached value.
func parse(words, valued []string) *args {
	a := &args{words: slices.Clone(words), dashes: -1}
	for i := 0; i < len(words); i++ {
		word := words[i]
		switch {
		case a.dashes < 0 && word == "--":
			a.dashes = len(a.operands)
		case a.dashes >= 0 || len(word) < 2 || word[0] != '-':
			a.operands = append(a.operands, i)
		case strings.HasPrefix(word, "--"):
			name, value, attached := strings.Cut(word, "=")
			if !attached && slices.Contains(valued, name) && i+1 < len(words) {
				i++
				value = words[i]
			}
			a.options = append(a.options, option{name, value, i})
		default:
			i = a.parseLetters(i, valued)
		}
	}
	return a
}

// parseLetters reads a word such as "-am", and returns the place of the last word that it has used.
func (a *args) parseLetters(i int, valued []string) int {
	for rest := a.words[i][1:]; rest != ""; {
		o := option{name: "-" + rest[:1], at: i}
		rest = rest[1:]
		if needs := slices.Contains(valued, o.name); needs && rest == "" && i+1 < len(a.words) {
			i++
			o.value, o.at = a.words[i], i
		} else if needs || slices.Contains(valued, o.name+"=") {
			o.value, rest = rest, ""
		}
		a.options = append(a.options, o)
	}
	return i
}

// has reports whether any of the options was given.
func (a *args) has(names ...string) bool { return len(a.values(names...)) > 0 }

func (a *args) values(names ...string) (values []string) {
	for _, o := range a.options {
		if slices.Contains(names, o.name) {
			values = append(values, o.value)
		}
	}
	return values
}

func (a *args) operand(i int) string {
	if i >= len(a.operands) {
		return ""
	}
	return a.words[a.operands[i]]
}

// from returns the operands from the ith on.
func (a *args) from(i int) (operands []string) {
	for ; i < len(a.operands); i++ {
		operands = append(operands, a.operand(i))
	}
	return operands
}

// dropOperand takes the ith out of the operands. It stays among the words.
func (a *args) dropOperand(i int) {
	if a.operands = slices.Delete(a.operands, i, i+1); i < a.dashes {
		a.dashes--
	}
}

// anchor makes absolute the values of options that name files, which git would otherwise look for in the miniature.
func (a *args) anchor(dir string, names ...string) {
	for _, o := range a.options {
		if slices.Contains(names, o.name) && o.value != "-" && o.value != "" && !filepath.IsAbs(o.value) {
			a.words[o.at] = strings.TrimSuffix(a.words[o.at], o.value) + dir + "/" + o.value
		}
	}
}
