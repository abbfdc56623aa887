package main

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// cores is the set of CPUs that all of a system's servers share.
type cores []int

func defaultServerCores() int { return min(runtime.NumCPU()/2, 8) }

// divideCores gives the servers the first n of the CPUs that this process may use, and
// moves this process to the others. If n is zero, everything runs on all of them.
func divideCores(n int) (cores, error) {
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		return nil, err
	}
	var all cores
	for cpu := 0; len(all) < allowed.Count(); cpu++ {
		if allowed.IsSet(cpu) {
			all = append(all, cpu)
		}
	}
	if n == 0 {
		return all, nil
	} else if n < 0 || n >= len(all) {
		return nil, fmt.Errorf("--cores must be from 0 to %d, which leaves one for the client", len(all)-1)
	}
	for _, cpu := range all[:n] {
		allowed.Clear(cpu)
	}
	runtime.GOMAXPROCS(allowed.Count())
	return all[:n], confine(&allowed)
}

// confine moves every thread of this process. It goes round twice, for any that was born meanwhile.
func confine(to *unix.CPUSet) error {
	for range 2 {
		threads, err := os.ReadDir("/proc/self/task")
		if err != nil {
			return err
		}
		for _, thread := range threads {
			id, _ := strconv.Atoi(thread.Name()) // they are all numbers
			if err := unix.SchedSetaffinity(id, to); err != nil && !errors.Is(err, unix.ESRCH) {
				return err
			}
		}
	}
	return nil
}

// pin returns a command line that runs command, and all that it starts, on c.
func (c cores) pin(command ...string) []string {
	list := make([]string, len(c))
	for i, cpu := range c {
		list[i] = strconv.Itoa(cpu)
	}
	return append([]string{"taskset", "--cpu-list", strings.Join(list, ",")}, command...)
}

// share is one replica's part of c, rounded up.
func (c cores) share() int { return (len(c) + replicas - 1) / replicas }
