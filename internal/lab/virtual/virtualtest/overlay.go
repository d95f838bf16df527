package virtualtest

import (
	"embed"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strings"
)

//go:embed overlay
var wholeFiles embed.FS

// The files of the folder overlay are added to Go's source, or replace the module's.
var (
	addedToGo = map[string]string{"runtime.go.txt": "runtime/virtual.go", "os.go.txt": "os/virtual.go", "syscall.go.txt": "syscall/virtual.go"}
	replaced  = map[string]string{
		"clock.go.txt":      "internal/shared/clock/now_linux.go",
		"perprocess.go.txt": "internal/shared/perprocess/perprocess.go",
		"goroutines.go.txt": "internal/lab/virtual/goroutines.go",
	}
)

// edit replaces a text that occurs once in a file of Go's source. In the new text, $0 stands for the old one.
type edit struct{ file, old, new string }

var edits = []edit{
	// A goroutine belongs to the process that started it, or that set its timer, and wakes only when that may run.
	{"runtime/runtime2.go", "bubble  *synctestBubble", "$0\nprocess *VirtualProcess"},
	{"runtime/proc.go", "newg.bubble = callergp.bubble", "$0\nnewg.process = callergp.process"},
	{"runtime/proc.go", "gp.bubble = nil", "$0\ngp.process = nil"},
	{"runtime/proc.go", "func ready(", "func readyAtOnce("},
	{"time/sleep.go", "package time\n", "$0import \"runtime\"\n"},
	{"time/sleep.go", "func AfterFunc(d Duration, f func()) *Timer {", "$0\nif p, bare := runtime.VirtualCurrent(), f; p != nil { f = func() { p.Join(); bare() } }"},

	// Time passes while a goroutine waits for a mutex, whose holder may be paused or wait for its disk.
	{"runtime/runtime2.go", "var isIdleInSynctest = [len(waitReasonStrings)]bool{", "$0\nwaitReasonSyncMutexLock: true, waitReasonSyncRWMutexRLock: true, waitReasonSyncRWMutexLock: true,"},
	// The goroutines of a killed process never end.
	{"runtime/synctest.go", "if total != 1 {", "if total != 1 && !bubble.done {"},
	// A bubble has a monotonic clock, and each process a date.
	{"runtime/synctest.go", "bubble.now = synctestBaseTime", "bubble.now = virtualStart()"},
	{"runtime/time.go", "func time_runtimeNow() (sec int64, nsec int32, mono int64) {", "$0\nif gp := getg(); gp.bubble != nil { return virtualNow(gp) }"},

	// A process has its own files, disk, environment and end.
	{"os/file.go", "f, err := openFileNolog(name, flag, perm)", "f, err := virtualOpen(name, flag, perm)"},
	{"os/file_unix.go", "func newFile(", "func newUnownedFile("},
	{"os/file_posix.go", "func (f *File) write(b []byte) (n int, err error) {", "$0\nf.virtualWrite()"},
	{"os/file_posix.go", "func (f *File) pwrite(b []byte, off int64) (n int, err error) {", "$0\nf.virtualWrite()"},
	{"os/proc.go", "func Exit(code int) {", "$0\nvirtualExit(code)"},
	{"syscall/zsyscall_linux_" + runtime.GOARCH + ".go", "func Kill(pid int, sig Signal) (err error) {", "$0\nvirtualKill(pid, sig)"},
	{"syscall/env_unix.go", "func Getenv(key string) (value string, found bool) {", "$0\nif kernel, virtual := runtime.VirtualKernel().(virtualKernel); virtual { return kernel.Getenv(key) }"},
	{
		"syscall/syscall_linux.go", "func Syscall(trap, a1, a2, a3 uintptr) (r1, r2 uintptr, err Errno) {",
		"$0\nif (trap == SYS_FSYNC || trap == SYS_FDATASYNC || trap == SYS_FCNTL && a2 == F_SETFL && a3 == O_DIRECT) && virtualCall(trap, a1) { return 0, 0, 0 }",
	},
}

// writeOverlay puts the changed files in dir, and returns the list of them that the go command takes.
func writeOverlay(dir, goRoot, module string) (list string, err error) {
	contents := map[string]string{}
	for root, files := range map[string]map[string]string{filepath.Join(goRoot, "src"): addedToGo, module: replaced} {
		for name, path := range files {
			content, readErr := wholeFiles.ReadFile("overlay/" + name)
			contents[filepath.Join(root, path)], err = string(content), errors.Join(err, readErr)
		}
	}
	for _, e := range edits {
		path := filepath.Join(goRoot, "src", e.file)
		if contents[path] == "" {
			content, readErr := os.ReadFile(path)
			contents[path], err = string(content), errors.Join(err, readErr)
		}
		if count := strings.Count(contents[path], e.old); count != 1 {
			err = errors.Join(err, fmt.Errorf("%s has %q %d times: adapt the edits in virtualtest/overlay.go to %s", path, e.old, count, runtime.Version()))
		}
		contents[path] = strings.Replace(contents[path], e.old, strings.ReplaceAll(e.new, "$0", e.old), 1)
	}
	standIns := map[string]string{}
	for path, content := range contents {
		standIns[path] = filepath.Join(dir, fmt.Sprint(len(standIns), ".go"))
		err = errors.Join(err, os.WriteFile(standIns[path], []byte(content), 0o600))
	}
	encoded, encodeErr := json.Marshal(map[string]any{"Replace": standIns})
	list = filepath.Join(dir, "overlay.json")
	return list, errors.Join(err, encodeErr, os.WriteFile(list, encoded, 0o600))
}
