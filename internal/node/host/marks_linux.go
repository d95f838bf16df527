package host

import "golang.org/x/sys/unix"

// onDisk reports whether a folder is known to be on a file system that outlasts the machine's memory.
func onDisk(dir string) bool {
	var mounted unix.Statfs_t
	if unix.Statfs(dir, &mounted) != nil {
		return false
	}
	kind := uint32(mounted.Type)
	return kind != unix.TMPFS_MAGIC && kind != unix.RAMFS_MAGIC
}
