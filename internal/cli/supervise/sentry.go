package supervise

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"syscall"
)

// sentryScript reads a process group's number from descriptor 3, and kills the group when that pipe
// closes. It goes on in the background, so that it is no child of the guard.
const sentryScript = `trap '' HUP INT QUIT TERM; (read -r group <&3 && { read -r rest <&3; kill -s KILL -- "-$group"; }) &`

// startWatched starts a command that leads a process group, with a sentry that kills the group once the
// returned file is closed, as by this process's death. The sentry keeps another file open until it has done so.
// It is for systems whose kernel cannot do that by itself.
func startWatched(command *exec.Cmd, untilKilled *os.File) (*os.File, error) {
	theirs, tie, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	defer theirs.Close()
	sentry := exec.Command("/bin/sh", "-c", sentryScript)
	sentry.ExtraFiles = []*os.File{theirs, untilKilled}
	sentry.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	if err := sentry.Run(); err != nil {
		return nil, errors.Join(fmt.Errorf("start the command's sentry: %w", err), tie.Close())
	}
	if err := command.Start(); err != nil {
		return nil, errors.Join(err, tie.Close())
	}
	// This process has the other end too, so the write cannot fail.
	_, _ = fmt.Fprintln(tie, command.Process.Pid)
	return tie, nil
}
