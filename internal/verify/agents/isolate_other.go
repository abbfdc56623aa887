//go:build !linux

package agents

import "syscall"

// Isolate can do nothing here. Only a dead proxy in their environment keeps the agents from the network.
func Isolate() (bool, error) { return false, nil }

func ownGroup() *syscall.SysProcAttr { return &syscall.SysProcAttr{Setpgid: true} }

// awaitExit has to reap the child here.
func awaitExit(_ int, reap func() error) { _ = reap() }
