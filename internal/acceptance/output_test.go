package acceptance

import (
	"errors"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/lab/launch"
	"example.com/kestrel/internal/lab/launch/launchtest"
)

// badPipes make the writing end of a pipe whose reader has failed.
var badPipes = map[string]func(u user, reader, writer *os.File){
	"reader-exits": func(_ user, reader, _ *os.File) { reader.Close() },
	"reader-stalls": func(u user, _, writer *os.File) {
		require.NoError(u, writer.SetWriteDeadline(time.Now().Add(time.Second)))
		_, err := writer.Write(make([]byte, 4<<20))
		require.ErrorIs(u, err, os.ErrDeadlineExceeded)
	},
}

// startInto runs a program with both its outputs in a bad pipe.
func (u user) startInto(spoil func(user, *os.File, *os.File), argv ...string) *process {
	reader, writer, err := os.Pipe()
	require.NoError(u, err)
	u.Cleanup(func() { reader.Close() })
	defer writer.Close()
	spoil(u, reader, writer)
	p := &process{user: u, command: exec.Command(argv[0], argv[1:]...), exit: make(chan int, 1)}
	p.command.Stdout, p.command.Stderr = writer, writer
	require.NoError(u, p.command.Start())
	u.Cleanup(func() { _ = p.command.Process.Kill() })
	go func() {
		_ = p.command.Wait()
		p.exit <- p.command.ProcessState.ExitCode()
	}()
	return p
}

func TestNoCommandBlocksOrDiesOnItsLog(t *testing.T) {
	t.Parallel()
	for name, spoil := range badPipes {
		t.Run(name, func(t *testing.T) {
			cluster := launchtest.Start(t, launch.Spec{Sites: []int{1}})
			site, binary := cluster.Sites[0], launchtest.Binary(t)
			u := user{t, cluster, site.Name + "/logged"}
			site.Kill()
			node := u.startInto(spoil, site.Argv...)
			reader := u.dial(0)
			u.eventually("the node serves", func() bool {
				require.Empty(u, node.exit, "the node has ended")
				_, err := reader.Get(u.Context(), u.key)
				return errors.Is(err, client.ErrNotFound)
			})
			owns := func(name string) func() bool {
				return func() bool { return u.record(reader, u.key).Owner == name+"@"+site.Name }
			}
			session := []string{"--addr", site.Addr, "--pool", "pool", "--ttl", longTTL.String(), "--name"}

			trail := u.file("trail", nil)
			holder := u.startInto(spoil, append(append([]string{binary, "hold", u.key}, session...), "holder", "--", "sh", "-c", `echo runs >"$0"; exec sleep 600`, trail)...)
			u.eventually("hold runs its program", func() bool { return len(u.words(trail)) > 0 })
			standby := u.startInto(spoil, append(append([]string{binary, "standby"}, session...), "standby")...)
			holder.signal(syscall.SIGTERM).exits(0)
			u.eventually("the standby inherits", owns("standby"))
			standby.signal(syscall.SIGTERM).exits(0)
			node.signal(syscall.SIGTERM).exits(0)
		})
	}
}
