//go:build linux

// Command logs times a Raft log in Pebble against internal/disk/wal, with nothing else running:
//
//	go run ./experiments/logs -replicas 50 -rate 40 -bytes 17000
//
// Each replica has a log of its own on one disk, syncs every append, and drops its log each 8 MiB as
// a checkpoint would. Each run is a process of its own, so that its memory can be told apart.
package main

import (
	"crypto/rand"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"sync"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"example.com/kestrel/internal/lab/tally"
)

const checkpointBytes = 8 << 20

var (
	replicas = flag.Int("replicas", 50, "logs on the disk")
	rate     = flag.Int("rate", 40, "appends a second to each; 0 appends without a pause")
	size     = flag.Int("bytes", 17_000, "size of an append")
	period   = flag.Duration("period", 30*time.Second, "length of a run")
	rounds   = flag.Int("rounds", 3, "runs of each design, in turn")
	design   = flag.String("design", "", "make one run of pebble or segments")
)

func main() {
	flag.Parse()
	if min(*replicas, *size) < 1 || *rate < 0 || *design != "" && designs[*design] == nil {
		log.Fatal("counts must be positive, and the design pebble or segments")
	}
	if *design != "" {
		if err := measure(); err != nil {
			log.Fatal(err)
		}
		return
	}
	for range *rounds {
		for _, name := range []string{"pebble", "segments"} {
			cmd := exec.Command(os.Args[0], append(os.Args[1:], "-design", name)...)
			cmd.Stdout, cmd.Stderr = os.Stdout, os.Stderr
			if err := cmd.Run(); err != nil {
				log.Fatal(err)
			}
		}
	}
}

func measure() error {
	dir, err := os.MkdirTemp("", "kestrel-logs-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	var (
		running errgroup.Group
		mu      sync.Mutex
		latency tally.Durations
	)
	for replica := range *replicas {
		running.Go(func() error {
			own, err := drive(filepath.Join(dir, strconv.Itoa(replica)), float64(replica)/float64(*replicas))
			mu.Lock()
			defer mu.Unlock()
			latency.Merge(own)
			return err
		})
	}
	self, selfErr := procfs.Self()
	if err := errors.Join(running.Wait(), selfErr); err != nil {
		return err
	}
	stat, statErr := self.Stat()
	status, statusErr := self.NewStatus()
	io, ioErr := self.IO()
	appends := float64(latency.Count())
	fmt.Printf("%-8s %6.0f appends/s; %v; %4.0f µs of CPU each; %.2f bytes to disk for each; %.1f MB a replica\n", *design, appends/period.Seconds(),
		latency.Spread(), stat.CPUTime()*1e6/appends, float64(io.WriteBytes)/appends/float64(*size), float64(status.VmHWM>>20)/float64(*replicas))
	return errors.Join(statErr, statusErr, ioErr)
}

// drive appends to one log. The phase, from 0 to 1, keeps replicas out of step.
func drive(dir string, phase float64) (latency tally.Durations, err error) {
	l, err := designs[*design](dir)
	if err != nil {
		return nil, err
	}
	var gap time.Duration
	if *rate > 0 {
		gap = time.Second / time.Duration(*rate)
	}
	data := make([]byte, *size)
	_, _ = rand.Read(data) // It never fails.
	began, unsaved := time.Now().Add(time.Duration(phase*float64(gap))), int(phase*checkpointBytes)
	for index := uint64(1); err == nil && time.Since(began) < *period; index++ {
		time.Sleep(time.Until(began.Add(time.Duration(index-1) * gap)))
		started := time.Now()
		err = l.append(index, data)
		latency.Add(time.Since(started))
		if unsaved += len(data); unsaved >= checkpointBytes {
			unsaved, err = 0, errors.Join(err, l.truncate(index))
		}
	}
	return latency, errors.Join(err, l.Close())
}
