// Languages compares a Go controller with Python and Java ones behind the sidecar, on three nodes on loopback.
// With "-measure dark", which needs root, it darkens a region of a wide-area network instead.
// All figures come from an observer's reads and watches. Run it at the top of the checkout:
//
//	make build java-programs && go run ./bench/languages
package main

import (
	"bufio"
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/lab/launch"
	"example.com/kestrel/internal/lab/testnet"
)

var (
	binary    = flag.String("binary", "bin/kestrel", "the kestrel command")
	classPath = flag.String("java", "bin/java:/usr/share/java/gson.jar", "the class path of Writer.java")
	languages = flag.String("languages", "go,python,java", "which to measure")
	measures  = flag.String("measure", "rate,pause,kill", "pipelined writes, and the write gaps after an owner's pause and death; or only dark")
	window    = flag.Int("window", 2048, "the writes in flight for the rate")
	runs      = flag.Int("runs", 11, "the failovers for each gap")
)

func main() {
	flag.Parse()
	if err := run(flag.Args()); err != nil {
		fmt.Fprintln(os.Stderr, "languages:", err)
		os.Exit(1)
	}
}

type bench struct {
	*launch.Cluster
	dir      string
	observer *client.Client
	programs map[string][]string
	// network is nil on loopback.
	network *testnet.Network
	// controllers counts those that have been started.
	controllers int
}

func run(args []string) (err error) {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	if len(args) >= 3 {
		return write(ctx, args[0], args[1], args[2], args[3:])
	}
	b := &bench{programs: map[string][]string{
		"go": {os.Args[0]}, "python": {"python3", "-B", "bench/languages/writer.py"}, "java": {"java", "-cp", *classPath, "Writer"},
	}}
	if *binary, err = filepath.Abs(*binary); err != nil {
		return err
	}
	if b.dir, err = os.MkdirTemp("", "kestrel-languages-"); err != nil {
		return err
	}
	defer os.RemoveAll(b.dir)
	if *measures == "dark" {
		return b.compareInDarkness(ctx)
	}
	if b.Cluster, err = launch.Create(launch.Spec{Dir: filepath.Join(b.dir, "cluster"), Binary: *binary, Sites: []int{1, 1, 1}}); err != nil {
		return err
	}
	defer b.Close()
	if err := errors.Join(b.Start(), b.WaitReady(ctx)); err != nil {
		return err
	}
	if b.observer, err = client.Dial([]string{b.Sites[2].Addr}); err != nil {
		return err
	}
	defer b.observer.Close()
	for measure := range strings.SplitSeq(*measures, ",") {
		for language := range strings.SplitSeq(*languages, ",") {
			figures, err := b.measure(ctx, measure, language)
			if err != nil {
				return fmt.Errorf("%s of %s: %w", measure, language, err)
			}
			fmt.Printf("%-5s %-6s %s\n", measure, language, figures)
		}
	}
	return nil
}

func (b *bench) measure(ctx context.Context, measure, language string) (figures string, err error) {
	program, fault := b.programs[language], map[string]os.Signal{"pause": syscall.SIGSTOP, "kill": os.Kill}[measure]
	switch {
	case program == nil || fault == nil && measure != "rate" || *runs < 1:
		return "", errors.New("there is no such thing to measure")
	case measure == "rate":
		return b.rate(ctx, program)
	}
	gaps := make([]float64, *runs)
	for i := range gaps {
		gap, err := b.gap(ctx, program, fault)
		if err != nil {
			return "", err
		}
		gaps[i] = gap.Seconds()
	}
	return summary(gaps), nil
}

func summary(gaps []float64) string {
	slices.Sort(gaps)
	return fmt.Sprintf("median %.3f s, from %.3f to %.3f", gaps[len(gaps)/2], gaps[0], gaps[len(gaps)-1])
}

func (b *bench) rate(ctx context.Context, program []string) (figures string, err error) {
	const warmUp, measured = 5 * time.Second, 5 * time.Second
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	pool, key := b.newRecord()
	if _, err := b.controller(ctx, program, 0, pool, fmt.Sprint(*window), key); err != nil {
		return "", err
	}
	time.Sleep(warmUp)
	began := time.Now()
	before, errBefore := b.observer.Get(ctx, key)
	time.Sleep(measured)
	after, errAfter := b.observer.Get(ctx, key)
	return fmt.Sprintf("%.0f writes/s", float64(after.Version-before.Version)/time.Since(began).Seconds()), errors.Join(errBefore, errAfter)
}

// gap is the time from an owner's fault to the first write of its heir at another site.
func (b *bench) gap(ctx context.Context, program []string, fault os.Signal) (time.Duration, error) {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	pool, key := b.newRecord()
	if _, err := b.controller(ctx, program, 1, pool, "1"); err != nil {
		return 0, err
	}
	owner, err := b.controller(ctx, program, 0, pool, "1", key)
	if err != nil {
		return 0, err
	}
	// The heir needs a moment to learn of the record's cell. The fault falls anywhere between two renewals.
	time.Sleep(3*time.Second + rand.N(time.Second))
	var struck time.Time
	var fence client.Fence
	for change, err := range b.observer.Watch(ctx, key, client.Now) {
		switch {
		case err != nil:
			return 0, err
		case change.Kind != client.Written:
		case struck.IsZero():
			struck, fence = time.Now(), change.Record.Fence
			if err := owner.Signal(fault); err != nil {
				return 0, err
			}
		case change.Record.Fence > fence:
			return time.Since(struck), nil
		}
	}
	return 0, ctx.Err()
}

func (b *bench) newRecord() (pool, key string) {
	pool = fmt.Sprint("pool-", b.controllers)
	return pool, b.Sites[0].Name + "/" + pool
}

// controller starts a program at a site, beside a sidecar that the Go one leaves idle. Both end with ctx.
func (b *bench) controller(ctx context.Context, program []string, site int, args ...string) (*os.Process, error) {
	b.controllers++
	name := fmt.Sprint("writer-", b.controllers)
	env := []string{"KESTREL_ADDR=" + b.Sites[site].Addr, "KESTREL_SOCKET=" + filepath.Join(b.dir, name), "PYTHONPATH=python"}
	if _, err := b.start(ctx, b.Sites[site], env, *binary, "sidecar"); err != nil {
		return nil, err
	}
	return b.start(ctx, b.Sites[site], env, slices.Concat(program, []string{name}, args)...)
}

// start returns once a program has printed a line.
func (b *bench) start(ctx context.Context, site *launch.Site, env []string, argv ...string) (*os.Process, error) {
	command := exec.CommandContext(ctx, argv[0], argv[1:]...)
	var complaint strings.Builder
	command.Env, command.Stderr = append(os.Environ(), env...), &complaint
	output, err := command.StdoutPipe()
	if err != nil {
		return nil, err
	}
	if err := b.startAt(site, command); err != nil {
		return nil, err
	}
	if !bufio.NewScanner(output).Scan() {
		return nil, fmt.Errorf("%s: %w: %s", command, command.Wait(), &complaint)
	}
	go func() { _ = command.Wait() }()
	return command.Process, nil
}

func (b *bench) startAt(site *launch.Site, command *exec.Cmd) error {
	if b.network == nil {
		return command.Start()
	}
	return b.network.Start(site.RegionIndex, command)
}
