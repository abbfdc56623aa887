//go:build !linux

package mount

func lineageOf(int) lineage { return lineage{} }

func (lineage) set(int) (ok bool) { return false }
