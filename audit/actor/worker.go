package actor

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"strconv"
	"syscall"
	"time"

	"example.com/kestrel/audit/record"
	"example.com/kestrel/client"
)

// Quiet is the file in a history's folder that ends the traffic of programs under "kestrel hold", and of Python's.
func Quiet(dir string) string { return filepath.Join(dir, "quiet") }

// work is a program under "kestrel hold". It never looks at its lease, so each moment in which it runs is a
// belief. It writes, starts a descendant that leaves its process group and ignores SIGTERM, and ends without it.
func (a *actor) work() error {
	const period = 20 * time.Millisecond
	fence, err := strconv.ParseUint(os.Getenv("KESTREL_FENCE"), 10, 64)
	if err != nil {
		return err
	}
	if a.Log, err = record.Create(a.Dir, fmt.Sprintf("%s#%d#%s", record.Worker, fence, a.Role[:1])); err != nil {
		return err
	}
	a.random = rand.New(rand.NewPCG(a.Seed, fence))
	if a.Role == Descendant {
		signal.Ignore(syscall.SIGTERM)
	} else if err := a.startWork(client.Fence(fence)); err != nil {
		return err
	}
	end := time.Now().Add(time.Duration(2+a.draw(30)) * time.Second)
	for ; syscall.Kill(a.Runner, 0) == nil && (a.Role == Descendant || a.quiet() || time.Now().Before(end)); time.Sleep(period) {
		a.Log.Note(record.Entry{Kind: record.Belief, Key: a.Key, Fence: fence})
	}
	return nil
}

func (a *actor) startWork(fence client.Fence) (err error) {
	if a.Client, err = a.dial(a.Addrs, nil); err != nil {
		return err
	}
	go func() {
		for ; !a.quiet(); time.Sleep(2 * a.Pace) {
			within(2*time.Second, func(ctx context.Context) { a.putBare(ctx, a.Key, fence, record.Bare, nil) })
		}
	}()
	config, cmd := a.Config, exec.Command(os.Args[0])
	config.Role = Descendant
	cmd.Env, cmd.SysProcAttr = config.Environment(), &syscall.SysProcAttr{Setsid: true}
	return cmd.Start()
}

func (a *actor) quiet() bool {
	_, err := os.Stat(Quiet(a.Dir))
	return err == nil
}
