//go:build !linux

package host

// onDisk objects to nothing on macOS, which has no file system in memory and is only for development.
func onDisk(string) bool { return false }
