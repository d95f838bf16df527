package virtual_test

import (
	"context"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/disk/datadir"
	"example.com/kestrel/internal/lab/testnet"
	"example.com/kestrel/internal/lab/virtual"
	"example.com/kestrel/internal/lab/virtual/virtualtest"
	"example.com/kestrel/internal/shared/clock"
	"example.com/kestrel/internal/shared/perprocess"
)

const roundTrip = 100 * time.Millisecond

// pair is two machines in different regions.
type pair struct {
	*virtual.Network
	near, far *virtual.Machine
}

var nearAddr, farAddr = testnet.SiteAddr(0, 0), testnet.SiteAddr(1, 0)

func onPair(t *testing.T, body func(*testing.T, pair)) {
	t.Parallel()
	virtualtest.Test(t, func(t *testing.T) {
		network, err := virtual.NewNetwork(testnet.Uniform(2, roundTrip))
		require.NoError(t, err)
		body(t, pair{network, network.NewMachine(nearAddr), network.NewMachine(farAddr)})
	})
}

// daemon runs main, and then stays until it is killed.
func daemon(m *virtual.Machine, main func()) *virtual.Process {
	return m.Start(nil, func(context.Context, <-chan os.Signal) error {
		main()
		select {}
	})
}

// run returns once main has.
func run(t *testing.T, m *virtual.Machine, main func() error) {
	require.NoError(t, m.Start(nil, func(context.Context, <-chan os.Signal) error { return main() }).Wait())
}

func TestNothingWakesAPausedOrKilledProcess(t *testing.T) {
	onPair(t, func(t *testing.T, p pair) {
		var woken atomic.Int64
		var mu sync.Mutex
		messages, changed := make(chan struct{}), sync.NewCond(&mu)
		process := daemon(p.near, func() {
			count := func(wait func()) { go func() { wait(); woken.Add(1) }() }
			count(func() { time.Sleep(2 * time.Second) })
			count(func() { <-time.NewTicker(2 * time.Second).C })
			count(func() { <-messages })
			count(func() { mu.Lock(); changed.Wait(); mu.Unlock() })
			time.AfterFunc(2*time.Second, func() { woken.Add(1) })
			time.AfterFunc(time.Minute, func() { woken.Add(1) })
		})
		time.Sleep(time.Second)
		require.NoError(t, process.Signal(syscall.SIGSTOP))
		close(messages)
		changed.Broadcast()
		time.Sleep(10 * time.Second)
		require.Zero(t, woken.Load())

		require.NoError(t, process.Signal(syscall.SIGCONT))
		time.Sleep(time.Nanosecond)
		require.EqualValues(t, 5, woken.Load())

		require.NoError(t, process.Signal(syscall.SIGKILL))
		require.NoError(t, process.Signal(syscall.SIGCONT))
		require.ErrorIs(t, process.Wait(), virtual.ErrKilled)
		time.Sleep(time.Hour)
		require.EqualValues(t, 5, woken.Load())
	})
}

func TestAProcessThatExitsEndsAloneAndFreesItsLocks(t *testing.T) {
	onPair(t, func(t *testing.T, p pair) {
		dir := t.TempDir()
		lock := func() error { _, err := datadir.Lock(dir); return err }
		holder := daemon(p.near, func() {
			if lock() == nil {
				time.Sleep(time.Minute)
				os.Exit(3)
			}
		})
		time.Sleep(time.Second)
		require.ErrorIs(t, lock(), datadir.ErrInUse)
		require.EqualError(t, holder.Wait(), "exit status 3")
		require.NoError(t, lock())
	})
}

func TestASlowProcessorGivesItsShareOfWakes(t *testing.T) {
	onPair(t, func(t *testing.T, p pair) {
		const share, length = 0.02, 10 * time.Second
		for _, machine := range []*virtual.Machine{p.near, p.far} {
			daemon(machine, func() {
				for {
					time.Sleep(virtual.WakeCost)
				}
			})
		}
		require.NoError(t, p.near.SetCPU(share))
		time.Sleep(length)
		require.InEpsilon(t, share*length.Seconds(), p.near.Work().Seconds(), 0.01)
		require.InEpsilon(t, length.Seconds(), p.far.Work().Seconds(), 0.01)

		require.NoError(t, p.near.SetCPU(0))
		time.Sleep(length)
		require.InEpsilon(t, (1+share)*length.Seconds(), p.near.Work().Seconds(), 0.01)
	})
}

func TestEachMachineHasItsOwnClocks(t *testing.T) {
	onPair(t, func(t *testing.T, p pair) {
		time.AfterFunc(time.Second, func() {
			p.near.StepDate(-time.Hour)
			p.near.SetClock(time.Minute, 0.5)
		})
		var date, timers, leases time.Duration
		run(t, p.near, func() error {
			began, reading := time.Now(), clock.Now()
			time.Sleep(11 * time.Second)
			date, timers, leases = time.Now().Round(0).Sub(began), time.Since(began), clock.Now().Sub(reading)
			return nil
		})
		require.Equal(t, []time.Duration{11*time.Second - time.Hour, 11 * time.Second, time.Minute + 6*time.Second}, []time.Duration{date, timers, leases})
	})
}

func TestEachProcessHasItsOwnValuesAndEnvironment(t *testing.T) {
	onPair(t, func(t *testing.T, p pair) {
		name := perprocess.Value(func() string { return os.Getenv("NAME") })
		for _, given := range []string{"a", "b"} {
			var found string
			require.NoError(t, p.near.Start([]string{"NAME=" + given}, func(context.Context, <-chan os.Signal) error {
				found = name()
				return nil
			}).Wait())
			require.Equal(t, given, found)
		}
	})
}

func TestAPowerCutLosesWhatWasNotSynced(t *testing.T) {
	onPair(t, func(t *testing.T, p pair) {
		dir := t.TempDir()
		p.near.Disk.SetSyncTime(time.Second)
		// Each file gets a letter a second, and the third is cut short.
		process := daemon(p.near, func() {
			for name, flag := range map[string]int{"synced": 0, "written through": os.O_SYNC, "never synced": 0} {
				file, _ := os.OpenFile(filepath.Join(dir, name), os.O_CREATE|os.O_WRONLY|flag, 0o600)
				go func() {
					for _, letter := range "abc" {
						_, _ = file.WriteString(string(letter))
						if name == "synced" {
							_ = file.Sync()
						}
					}
				}()
			}
		})
		time.Sleep(2500 * time.Millisecond)
		require.NoError(t, process.CutPower(dir))
		for name, want := range map[string]string{"synced": "ab", "written through": "ab", "never synced": ""} {
			left, err := os.ReadFile(filepath.Join(dir, name))
			require.NoError(t, err)
			require.Equal(t, want, string(left), name)
		}
	})
}

func TestAStalledDiskHoldsUpAWriteAndWhoeverWaitsForItsLock(t *testing.T) {
	onPair(t, func(t *testing.T, p pair) {
		require.NoError(t, p.near.Disk.Stall())
		time.AfterFunc(time.Minute, func() { _ = p.near.Disk.Resume() })
		began, path := time.Now(), filepath.Join(t.TempDir(), "file")
		run(t, p.near, func() (err error) {
			var mu sync.Mutex
			mu.Lock()
			go func() {
				defer mu.Unlock()
				err = os.WriteFile(path, []byte("a"), 0o600)
			}()
			mu.Lock()
			defer mu.Unlock()
			return err
		})
		require.Equal(t, time.Minute, time.Since(began).Round(time.Millisecond))
	})
}
