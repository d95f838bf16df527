package acceptance

import (
	"errors"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	system "github.com/shirou/gopsutil/v4/process"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"example.com/kestrel/internal/lab/launch"
	"example.com/kestrel/internal/lab/launch/launchtest"
)

// workerScript notes its process ID and runs until it is killed, or until SIGTERM if it has a farewell.
const workerScript = `trap "$2" TERM; echo $$ >>"$1"; while :; do sleep 0.1; done`

// crew is a holder whose program has started workers in every way that hides one from its parent.
type crew struct {
	*process
	workers []*system.Process
	// guard is the program's parent.
	guard int
	// farewells is a file for the workers' last words.
	farewells string
}

func (u user) startCrew(farewell string, launchers ...string) crew {
	if launchers == nil {
		launchers = []string{"%s &", "timeout 600 %s &", "(setsid %s &);"}
	}
	pids, guard := u.file("pids", nil), u.file("guard", nil)
	c := crew{farewells: u.file("farewells", nil)}
	worker := fmt.Sprintf("sh %s %s '%s'", u.file("worker", []byte(workerScript)), pids, strings.ReplaceAll(farewell, "FILE", c.farewells))
	script := "echo $PPID >" + guard + "; "
	for _, launcher := range launchers {
		script += fmt.Sprintf(launcher, worker) + " "
	}
	c.process, _ = u.hold(0, "--", "sh", "-c", script+"wait")
	u.eventually("the workers run", func() bool { return len(u.words(pids)) == len(launchers) })
	for _, word := range u.words(pids) {
		pid, _ := strconv.Atoi(word)
		worker, err := system.NewProcess(int32(pid))
		require.NoError(u, err)
		c.workers = append(c.workers, worker)
	}
	c.guard, _ = strconv.Atoi(u.words(guard)[0])
	return c
}

func (u user) words(path string) []string {
	text, err := os.ReadFile(path)
	require.NoError(u, err)
	return strings.Fields(string(text))
}

// isKilled reports whether a process has had SIGKILL. It shows as running until it gets a processor to die on, but takes no further step.
func isKilled(process *system.Process) bool {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", process.Pid))
	_, rest, _ := strings.Cut(string(status), "\nShdPnd:")
	var pending uint64
	_, _ = fmt.Sscanf(rest, "%x", &pending)
	return pending&(1<<(syscall.SIGKILL-1)) != 0
}

// working counts the workers that are neither gone nor, if that is enough, paused.
func (c crew) working(pausedWillDo bool) (count int) {
	for _, worker := range c.workers {
		if isKilled(worker) {
			continue
		}
		status, err := worker.Status()
		// A shell that waits in vfork for a paused child shows as blocked.
		paused := err == nil && (status[0] == system.Stop || status[0] == system.Blocked)
		if err == nil && status[0] != system.Zombie && (!paused || !pausedWillDo) {
			count++
		}
	}
	return count
}

// goneBeforeHeir checks that a fault leaves no worker by the time that the record has a new owner.
func goneBeforeHeir(fault func(crew), launchers ...string) func(user) {
	return func(u user) {
		c := u.startCrew("", launchers...)
		heir := u.queue(1)
		fault(c)
		heir.event("granted")
		require.Zero(u, c.working(false))
	}
}

// graceAfter checks that workers may finish after the script that started them has ended.
func graceAfter(fault func(crew), launchers ...string) func(user) {
	return func(u user) {
		c := u.startCrew(`trap "" TERM; sleep 0.5; echo done >>FILE; exit`, launchers...)
		heir := u.queue(1)
		fault(c)
		heir.event("granted")
		require.Len(u, u.words(c.farewells), len(c.workers))
	}
}

func signalHolder(signal syscall.Signal) func(crew) { return func(c crew) { c.signal(signal) } }

func killGuard(c crew) { require.NoError(c, syscall.Kill(c.guard, syscall.SIGKILL)) }

func killBoth(c crew) {
	c.signal(syscall.SIGSTOP)
	killGuard(c)
	c.signal(syscall.SIGKILL)
}

// pauseBoth leaves no process that could signal the program.
func pauseBoth(c crew) {
	c.signal(syscall.SIGSTOP)
	require.NoError(c, syscall.Kill(c.guard, syscall.SIGSTOP))
}

// freeze stops each thread of a process as a debugger does, and collects each once it has been killed.
func freeze(u user, pid int) {
	threads, err := os.ReadDir(fmt.Sprintf("/proc/%d/task", pid))
	require.NoError(u, err)
	for _, entry := range threads {
		thread, _ := strconv.Atoi(entry.Name())
		if unix.PtraceAttach(thread) != nil {
			u.Skip("this system lets no process trace its descendants")
		}
		go func() {
			for status := unix.WaitStatus(0); !status.Signaled(); {
				if _, err := unix.Wait4(thread, &status, 0, nil); errors.Is(err, unix.ECHILD) {
					return
				}
			}
		}()
	}
}

// signallingFiles counts a process's descriptors that are set to raise a signal.
func signallingFiles(pid int) (count int) {
	paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fdinfo/*", pid))
	for _, path := range paths {
		var position, flags int
		text, _ := os.ReadFile(path)
		if _, err := fmt.Sscanf(string(text), "pos: %d\nflags: %o", &position, &flags); err == nil && flags&unix.O_ASYNC != 0 {
			count++
		}
	}
	return count
}

func TestWorkersStopBeforeTheNextOwner(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux lets a process adopt orphans")
	}
	t.Parallel()
	share(t, launchtest.Start(t, launch.Spec{Sites: []int{2}}), map[string]func(user){
		"terminated":   goneBeforeHeir(signalHolder(syscall.SIGTERM)),
		"killed":       goneBeforeHeir(signalHolder(syscall.SIGKILL)),
		"guard-killed": goneBeforeHeir(killGuard),
		"both-killed":  goneBeforeHeir(killBoth, "%s &"),
		// As ssh and Python's subprocess do.
		"both-killed-with-descriptors-closed": goneBeforeHeir(killBoth,
			`exec bash -c 'for fd in $(ls /proc/$$/fd); do [ $fd -le 2 ] || eval "exec $fd<&-"; done; "$@" & wait' - %s;`),
		// A service manager signals every process, in no promised order.
		"grace-after-the-program-is-stopped-first": graceAfter(func(c crew) {
			program, err := c.workers[0].Parent()
			require.NoError(c, err)
			require.NoError(c, program.Terminate())
		}, "%s &"),
		"grace-after-hang-up": graceAfter(func(c crew) {
			if c.signal(syscall.SIGHUP); ignoresHangUps {
				c.signal(syscall.SIGTERM)
			}
		}),
		"grace-after-quit":   graceAfter(signalHolder(syscall.SIGQUIT)),
		"grace-after-kill":   graceAfter(signalHolder(syscall.SIGKILL)),
		"grace-after-recall": graceAfter(func(c crew) { c.kestrel(1, "revoke", c.key).exits(0) }),
		"paused": func(u user) {
			c := u.startCrew("")
			heir := u.queue(1)
			c.signal(syscall.SIGSTOP)
			heir.event("granted")
			require.Zero(u, c.working(true))
			c.signal(syscall.SIGCONT).exits(3)
			require.Zero(u, c.working(false))
		},
		"both-paused": func(u user) {
			c := u.startCrew("")
			heir := u.queue(1)
			pauseBoth(c)
			heir.event("granted")
			require.Zero(u, c.working(true))
			c.signal(syscall.SIGCONT).exits(3)
		},
		// As a service manager stops a service.
		"continued-by-a-stranger": func(u user) {
			c := u.startCrew("echo acted >>FILE; exit")
			heir := u.queue(1)
			c.signal(syscall.SIGSTOP)
			heir.event("granted")
			for _, worker := range c.workers {
				group, err := syscall.Getpgid(int(worker.Pid))
				require.NoError(u, err)
				require.NoError(u, errors.Join(syscall.Kill(-group, syscall.SIGTERM), syscall.Kill(-group, syscall.SIGCONT)))
			}
			u.kestrel(1, "get", u.key).exits(0)
			require.Zero(u, c.working(true))
			c.signal(syscall.SIGCONT).exits(3)
			require.Empty(u, u.words(c.farewells))
		},
		"guard-under-a-debugger": func(u user) {
			c := u.startCrew("")
			heir := u.queue(1)
			u.eventually("the guard has found the three groups", func() bool { return signallingFiles(c.guard) == 2*3 })
			c.signal(syscall.SIGSTOP)
			freeze(u, c.guard)
			heir.event("granted")
			require.Zero(u, c.working(false))
			c.signal(syscall.SIGCONT)
		},
		"lost": func(u user) {
			c := u.startCrew("")
			u.kestrel(1, "revoke", u.key, "--force").exits(0)
			c.exits(3)
			require.Zero(u, c.working(false))
		},
	})
}

// ignoresHangUps is true under nohup, whose setting the holders inherit.
var ignoresHangUps = signal.Ignored(syscall.SIGHUP)

func TestARecalledHoldExitsAsFencedThoughItsLeaseIsInDoubt(t *testing.T) {
	t.Parallel()
	cluster := launchtest.Start(t, launch.Spec{Sites: []int{1}})
	u := user{t, cluster, cluster.Sites[0].Name + "/stubborn"}
	// Doubt begins before the program is killed, and the node never says that the lease is lost.
	script := `trap '' TERM; "$0" put "$KESTREL_RECORD" hello --fence "$KESTREL_FENCE" >/dev/null; while :; do sleep 0.1; done`
	holder, _ := u.hold(0, "--ttl", 3*time.Second, "--", "sh", "-c", script, launchtest.Binary(u))
	c := u.dial(0)
	u.eventually("the program runs", func() bool { return len(u.record(c, u.key).Value) > 0 })
	u.kestrel(0, "revoke", u.key).exits(0)
	holder.event("recalled")
	require.NoError(t, syscall.Kill(cluster.Sites[0].PID(), syscall.SIGSTOP))
	defer func() { require.NoError(t, syscall.Kill(cluster.Sites[0].PID(), syscall.SIGCONT)) }()
	holder.exits(3)
}
