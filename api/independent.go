package api

import "bytes"

// Independent reports that neither ps nor qs can affect whether the other applies,
// whatever the file holds and whichever comes first. It errs towards no.
//
// A patch can make or break an occurrence of some text only if the two share bytes
// of the file. So it cannot if neither what it takes out nor what it puts in could
// lie across that text. Two rows of a board pass, because each ends in its only newline.
func (ps *Patches) Independent(qs *Patches) bool { return new(PatchComparer).Independent(ps, qs) }

// A PatchComparer spends some milliseconds at most on all the comparisons that it is asked for. A shard
// compares patches while others wait, and those that are not shown to be independent merely take turns.
// The effort is worked out from lengths alone, so every replica gives the same answers.
type PatchComparer struct{ spent int }

const (
	mostEffort   = 1 << 20 // in bytes searched, or the like
	mostPairs    = 256
	longestTried = 4 << 10 // of the shorter of two texts, in which the cost is quadratic
)

// Spent is the effort that c has spent, in bytes searched or the like.
func (c *PatchComparer) Spent() int { return c.spent }

// Independent is [Patches.Independent], but says no if too little effort is left to find out.
func (c *PatchComparer) Independent(ps, qs *Patches) bool {
	if !ps.Swaps() && !qs.Swaps() {
		return true
	} else if len(ps.GetList())*len(qs.GetList()) > mostPairs {
		return false
	}
	spent := c.spent
	for _, p := range ps.GetList() {
		for _, q := range qs.GetList() {
			m, n := len(p.GetOld())+len(p.GetNew()), len(q.GetOld())+len(q.GetNew())
			shorter := min(m, n, longestTried)
			spent += 32 + m + n + shorter*shorter/256
		}
	}
	if spent > mostEffort {
		return false
	}
	c.spent = spent
	return ps.safeFrom(qs) && qs.safeFrom(ps)
}

func (ps *Patches) safeFrom(qs *Patches) bool {
	appended := false
	for _, p := range ps.GetList() {
		if !p.IsSwap() {
			appended = true
			continue
		}
		for _, q := range qs.GetList() {
			// After our own append, the old text may span the place where theirs would go.
			if appended || mayOverlap(p.Old, q.GetNew()) || q.IsSwap() && mayOverlap(p.Old, q.Old) {
				return false
			}
		}
	}
	return true
}

// mayOverlap reports whether a and b can share bytes of some file. Empty text can lie inside any.
func mayOverlap(a, b []byte) bool {
	shorter := min(len(a), len(b))
	if shorter > longestTried || bytes.Contains(a, b) || bytes.Contains(b, a) {
		return true
	}
	for n := 1; n < shorter; n++ {
		if a[0] == b[len(b)-n] && bytes.HasSuffix(b, a[:n]) || b[0] == a[len(a)-n] && bytes.HasSuffix(a, b[:n]) {
			return true
		}
	}
	return false
}
