package main

import (
	"os"
	"strconv"
	"syscall"
)

// signalEachThread calls sent after each.
func signalEachThread(sig syscall.Signal, sent func(error)) {
	threads, _ := os.ReadDir("/proc/self/task")
	for _, thread := range threads {
		id, _ := strconv.Atoi(thread.Name())
		sent(syscall.Tgkill(os.Getpid(), id, sig))
	}
}
