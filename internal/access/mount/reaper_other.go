//go:build !linux

package mount

func adoptsOrphans() bool { return false }
