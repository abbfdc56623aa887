package api

import (
	"bytes"
	"context"
	"slices"
	"unicode/utf8"
)

// A LineDiff is the lines in which two versions of a file differ. A grep looks at one line at a time,
// so if it matches none of these, its result is the same in both, and the rest need not be searched again.
type LineDiff struct {
	// text is the lines of either version that the other lacks.
	text []byte
	// The first steady lines keep their numbers. Unless renumbers is set, all do.
	steady    uint64
	renumbers bool
}

// mostDiffBytes is the size from which a diff saves little over searching the file.
const mostDiffBytes = 256 << 10

// DiffLines compares two versions of a file. It fetches no chunk, so it returns nil unless all the lines
// that differ are in their Data. It does so too if more than those lines could bear on a result, as when a file becomes binary.
func DiffLines(before, after *Content) *LineDiff {
	a, b := before.GetData(), after.GetData()
	sameChunk := func(c, d *Chunk) bool { return bytes.Equal(c.Hash, d.Hash) && c.Size == d.Size }
	if max(before.Len(), after.Len()) > leastFileLimitMiB<<20 || !slices.EqualFunc(before.GetChunks(), after.GetChunks(), sameChunk) {
		return nil
	}
	if len(before.GetChunks()) == 0 && (!startsAsText(a) || !startsAsText(b)) ||
		len(before.GetChunks()) > 0 && (before.Len()-uint64(len(a)) < sniffBytes || sharedLines(a, b) == 0) {
		return nil
	}
	d := new(LineDiff)
	for whole := a; ; {
		shared := sharedLines(a, b)
		if a, b = a[shared:], b[shared:]; bytes.Equal(a, b) {
			break
		}
		i, j := realign(a, b)
		if len(d.text)+i+j > mostDiffBytes {
			return nil
		}
		if !d.renumbers && bytes.Count(a[:i], newline) != bytes.Count(b[:j], newline) {
			d.renumbers, d.steady = true, uint64(bytes.Count(whole[:len(whole)-len(a)], newline))
		}
		d.add(a[:i])
		d.add(b[:j])
		a, b = a[i:], b[j:]
	}
	if bytes.IndexByte(d.text, 0) >= 0 || !utf8.Valid(d.text) {
		return nil
	}
	return d
}

func (d *LineDiff) add(lines []byte) {
	if d.text = append(d.text, lines...); len(lines) > 0 && !bytes.HasSuffix(lines, newline) {
		d.text = append(d.text, '\n')
	}
}

// Weight is about how much memory d takes.
func (d *LineDiff) Weight() int {
	const overhead = 64
	if d == nil {
		return 0
	}
	return overhead + len(d.text)
}

// Spares reports that m is sure to find the same after d as before it, when it found these.
func (d *LineDiff) Spares(ctx context.Context, m *Matcher, found []*Match) bool {
	if d == nil || !m.Greps() || d.renumbers && len(found) > 0 && found[len(found)-1].Line > d.steady {
		return false
	}
	matches, err := m.Matches(ctx, "", Kind_FILE, &Content{Data: d.text}, nil)
	return err == nil && len(matches) == 0
}

// startsAsText reports that the first bytes of a file do not change how the rest is searched.
func startsAsText(data []byte) bool {
	return bytes.IndexByte(data[:min(len(data), sniffBytes)], 0) < 0 && !startsWide(data)
}

// sharedLines is the length of the whole lines with which both a and b start.
func sharedLines(a, b []byte) int {
	n, end := 0, min(len(a), len(b))
	for _, block := range [...]int{4096, 64, 1} {
		for n+block <= end && bytes.Equal(a[n:n+block], b[n:n+block]) {
			n += block
		}
	}
	return bytes.LastIndexByte(a[:n], '\n') + 1
}

// realign is how many bytes of a and of b, in whole lines, come before they agree again. Their first lines differ.
// It looks only a few lines ahead, and then settles for the lines with which both end. A poor answer costs only time.
func realign(a, b []byte) (i, j int) {
	const ahead = 8
	as, bs := lineEnds(a, ahead), lineEnds(b, ahead)
	for skipped := 1; skipped < 2*ahead; skipped++ {
		for x := max(0, skipped-len(bs)+2); x <= skipped && x+1 < len(as); x++ {
			if y := skipped - x; bytes.Equal(a[as[x]:as[x+1]], b[bs[y]:bs[y+1]]) {
				return as[x], bs[y]
			}
		}
	}
	n, end := 0, min(len(a), len(b))
	for _, block := range [...]int{4096, 64, 1} {
		for n+block <= end && bytes.Equal(a[len(a)-n-block:len(a)-n], b[len(b)-n-block:len(b)-n]) {
			n += block
		}
	}
	_, tail, _ := bytes.Cut(a[len(a)-n:], newline)
	return len(a) - len(tail), len(b) - len(tail)
}

// lineEnds is zero, and then where each of the first few lines ends.
func lineEnds(data []byte, most int) []int {
	ends := make([]int, 1, most+1)
	for line := range bytes.Lines(data) {
		if ends = append(ends, ends[len(ends)-1]+len(line)); len(ends) > most {
			break
		}
	}
	return ends
}
