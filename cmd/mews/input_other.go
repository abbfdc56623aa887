//go:build !linux

package main

import "syscall"

// signalEachThread does nothing where threads cannot be listed.
func signalEachThread(syscall.Signal, func(error)) {}
