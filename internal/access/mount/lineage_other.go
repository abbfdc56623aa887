//go:build !linux

package mount

func (*Mount) markLineages() {}

func (Process) founder() Process { return Process{} }
