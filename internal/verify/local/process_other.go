//go:build !linux

package local

import "syscall"

// dieWithParent can only leave the node in our process group here, so that
// whatever the terminal does to us it does to the node.
func dieWithParent() *syscall.SysProcAttr { return nil }
