//go:build !linux

package agent

func allowedProcessors() func(number int) bool { return func(int) bool { return true } }
