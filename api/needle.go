package api

import (
	"bytes"
	"encoding/binary"
	"regexp/syntax"
	"slices"
	"strings"
	"unicode/utf8"
)

// needles are texts of which every line that matches has one. Looking
// for them is many times quicker than trying the expression on each line.
type needles struct {
	texts  [][]byte // the one empty text, if nothing better is known
	folded bool     // they and the haystack must both be folded
}

func (n needles) shortest() int {
	return len(slices.MinFunc(n.texts, func(a, b []byte) int { return len(a) - len(b) }))
}

func needlesOf(re *syntax.Regexp) needles {
	const most = 8
	best := needles{texts: [][]byte{nil}}
	switch re.Op {
	case syntax.OpLiteral:
		best.folded = re.Flags&syntax.FoldCase != 0
		// U+FFFD also matches broken bytes, and K and S also match letters outside ASCII.
		for run := range strings.FieldsFuncSeq(string(re.Rune), func(r rune) bool {
			return r == utf8.RuneError || best.folded && (r >= utf8.RuneSelf || strings.ContainsRune("kKsS", r))
		}) {
			if len(run) > best.shortest() {
				best.texts[0] = []byte(run)
			}
		}
	case syntax.OpConcat, syntax.OpCapture, syntax.OpPlus:
		for _, sub := range re.Sub {
			if n := needlesOf(sub); n.shortest() > best.shortest() {
				best = n
			}
		}
	case syntax.OpAlternate:
		var all needles
		for _, sub := range re.Sub {
			n := needlesOf(sub)
			all = needles{append(all.texts, n.texts...), all.folded || n.folded}
		}
		if len(all.texts) <= most && all.shortest() > 0 {
			best = all
		}
	}
	return best
}

// fold appends text to buf with the bit set that tells the cases of ASCII apart.
// That confuses some other bytes too, which costs no more than a try of the expression.
func fold(buf, text []byte) []byte {
	buf = append(buf, text...)
	rest := buf
	for ; len(rest) >= 8; rest = rest[8:] {
		binary.LittleEndian.PutUint64(rest, binary.LittleEndian.Uint64(rest)|0x2020202020202020)
	}
	for i := range rest {
		rest[i] |= 0x20
	}
	return buf
}

// finder returns a function that gives the first place in hay, from an offset that only
// grows, at which there is a needle; or else the end. It goes through hay once for each.
func (n needles) finder(hay []byte) func(from int) int {
	next := slices.Repeat([]int{-1}, len(n.texts))
	return func(from int) int {
		for i, text := range n.texts {
			if next[i] >= from {
				continue
			}
			if next[i] = from + bytes.Index(hay[from:], text); next[i] < from {
				next[i] = len(hay)
			}
		}
		return slices.Min(next)
	}
}
