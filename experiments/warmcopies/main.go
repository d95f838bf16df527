//go:build linux

// Command warmcopies compares two ways in which an heir comes by a record's value: pushed with the
// grant, as Kestrel does, or from a copy that the heir keeps current by watching. Run it as root,
// from the module's root:
//
//	go run ./experiments/warmcopies -sites 20 -rounds 3
//
// For the copies it builds nodes whose grants carry no value. In both designs each site of the dark
// region has one named heir, which is the best case for copies.
package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"time"
)

type shape struct {
	sites, recordsPerSite, writesPerSite, valueBytes int
	steady                                           time.Duration
}

func main() {
	var s shape
	flag.IntVar(&s.sites, "sites", 20, "sites in the dark region, and in that of their heirs")
	flag.IntVar(&s.recordsPerSite, "records", 650, "records of each site")
	flag.IntVar(&s.writesPerSite, "writes", 33, "writes a second of each site")
	flag.IntVar(&s.valueBytes, "value-bytes", 1024, "size of a value")
	flag.DurationVar(&s.steady, "steady", 8*time.Second, "how long to measure before the fault")
	rounds := flag.Int("rounds", 3, "runs of each design, in turn")
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	err := run(ctx, s, *rounds)
	stop()
	if err != nil {
		log.Fatal(err)
	}
}

func run(ctx context.Context, s shape, rounds int) error {
	if s.sites < 2 || min(s.recordsPerSite, s.writesPerSite) < 1 || s.valueBytes < headerBytes || s.steady <= 0 {
		return errors.New("need 2 sites, values of 8 bytes, and positive counts")
	}
	dir, err := os.MkdirTemp("", "kestrel-warmcopies-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	overlay, err := withoutValues(dir)
	if err != nil {
		return err
	}
	binaries := map[bool]string{false: filepath.Join(dir, "pushed"), true: filepath.Join(dir, "copies")}
	if err := errors.Join(build(ctx, "-o", binaries[false]), build(ctx, "-o", binaries[true], "-overlay", overlay)); err != nil {
		return err
	}
	for round := range 2 * rounds {
		t := &trial{shape: s, copies: round%2 == 1, dir: filepath.Join(dir, "cluster")}
		if err := errors.Join(t.run(ctx, binaries[t.copies]), os.RemoveAll(t.dir)); err != nil {
			return err
		}
	}
	return nil
}

// withoutValues writes a build overlay under which a cell neither reads nor sends a grant's value.
func withoutValues(dir string) (string, error) {
	const file, with, without = "internal/core/lease/record.go", "Value: s.value(r), Version:", "Version:"
	source, err := os.ReadFile(file)
	if err != nil {
		return "", err
	}
	if bytes.Count(source, []byte(with)) != 1 {
		return "", fmt.Errorf("%s no longer describes a grant with %q", file, with)
	}
	changed, overlay := filepath.Join(dir, "record.go"), filepath.Join(dir, "overlay.json")
	description, err := json.Marshal(map[string]map[string]string{"Replace": {file: changed}})
	return overlay, errors.Join(err, os.WriteFile(overlay, description, 0o600),
		os.WriteFile(changed, bytes.Replace(source, []byte(with), []byte(without), 1), 0o600))
}

func build(ctx context.Context, flags ...string) error {
	cmd := exec.CommandContext(ctx, "go", append(append([]string{"build"}, flags...), "./cmd/kestrel")...)
	cmd.Stderr = os.Stderr
	return cmd.Run()
}
