//go:build linux || darwin

package client

import "syscall"

// isNearlyFull reports whether the disk that holds dir is known to have less than so many bytes free.
func isNearlyFull(dir string, bytes uint64) bool {
	var disk syscall.Statfs_t
	return syscall.Statfs(dir, &disk) == nil && disk.Bavail*uint64(disk.Bsize) < bytes
}
