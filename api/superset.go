package api

import (
	"bytes"
	"context"
	"regexp/syntax"
	"slices"
)

// Greps agree on lines of printable ASCII, and on little else: what a dot or \w takes, where a word or a line
// ends, and what makes a file binary all vary with the tool and the locale. A Superset query leaves those
// questions to the tool. It reports every line that might match, and every file that has to be read to tell.
//
// An index may rule a file out by the pattern's literal text alone, and only if the file has no wide mark.

// doubts is why the matches in a file may not settle what a tool prints for it.
type doubts struct {
	head    []byte // its first bytes
	notText bool   // it has a NUL, or is not UTF-8
	cut     bool   // a match was cut short
	perhaps bool   // a line might match, and lines were not asked for
}

// wideMarks start a file that tools transcode before they search it.
var wideMarks = [][]byte{[]byte("\xff\xfe"), []byte("\xfe\xff"), []byte("\x00\x00\xfe\xff")}

func startsWide(data []byte) bool {
	return slices.ContainsFunc(wideMarks, func(mark []byte) bool { return bytes.HasPrefix(data, mark) })
}

// turkishIs are cases of i to the C library, though not to Unicode's simple folding.
var turkishIs = [][]byte{[]byte("ı"), []byte("İ")}

func (d *doubts) sniff(piece []byte) {
	d.head = append(d.head, piece[:min(len(piece), 4-len(d.head))]...)
}

func plain(line []byte) bool {
	return !slices.ContainsFunc(line, func(b byte) bool { return b > '~' || b < ' ' && b != '\t' })
}

func (g *grep) tryLoosely(ctx context.Context, line []byte) {
	found, dotted := matches(ctx, g.loose, line), line
	for _, i := range turkishIs {
		if !found && bytes.Contains(dotted, i) {
			dotted = bytes.ReplaceAll(dotted, i, []byte("i"))
			found = matches(ctx, g.loose, dotted)
		}
	}
	if found && g.FilesOnly {
		g.perhaps = true
	} else if found {
		g.add(line)
	}
}

// settle replaces matches that are in doubt. It gives one reason for all, so that the result changes as seldom as it can.
func (g *grep) settle() {
	if found := len(g.found) > 0; startsWide(g.head) || found && (g.notText || g.cut) || !found && g.perhaps {
		g.found = []*Match{{Path: Escape(g.path), Kind: Kind_FILE, PassedOver: "only the tool can tell what matches in it"}}
	}
}

// loosen rewrites re to keep its literal text, and to accept anything in place of the rest.
func loosen(re *syntax.Regexp) *syntax.Regexp {
	switch re.Op {
	case syntax.OpLiteral:
	case syntax.OpConcat, syntax.OpAlternate, syntax.OpCapture, syntax.OpPlus, syntax.OpRepeat:
		for i, sub := range re.Sub {
			re.Sub[i] = loosen(sub)
		}
	case syntax.OpBeginLine, syntax.OpEndLine, syntax.OpBeginText, syntax.OpEndText, syntax.OpWordBoundary, syntax.OpNoWordBoundary, syntax.OpEmptyMatch:
		return &syntax.Regexp{Op: syntax.OpEmptyMatch}
	default:
		return &syntax.Regexp{Op: syntax.OpStar, Sub: []*syntax.Regexp{{Op: syntax.OpAnyChar}}}
	}
	return re
}
