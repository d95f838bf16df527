package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"net"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/lab/launch"
	"example.com/kestrel/internal/lab/testnet"
)

var owners = flag.Int("owners", 3, "each language's owners in the dark region")

const (
	sitesPerRegion = 2
	// settling outlasts whatever patience a new session gets.
	settling = 12 * time.Second
)

// compareInDarkness fails all languages over at once, so that they wait for the same election.
func (b *bench) compareInDarkness(ctx context.Context) error {
	names := strings.Split(*languages, ",")
	unknown := slices.ContainsFunc(names, func(name string) bool { return b.programs[name] == nil })
	if unknown || *owners < 1 {
		return errors.New("there is no such thing to measure")
	}
	for range *runs {
		gaps, err := b.darkGaps(ctx, slices.Repeat(names, *owners))
		if err != nil {
			return err
		}
		for _, name := range names {
			fmt.Printf("dark  %-6s %s\n", name, summary(gaps[name]))
		}
	}
	return nil
}

// darkGaps starts a cluster, with an owner in the first region and its heir in the second for each of the languages.
func (b *bench) darkGaps(ctx context.Context, languages []string) (gaps map[string][]float64, err error) {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Minute)
	defer cancel()
	trips := testnet.Reference(3)
	if b.network, err = testnet.New(trips); err != nil {
		return nil, err
	}
	defer b.network.Close()
	b.Cluster, err = launch.Create(launch.Spec{
		Dir: filepath.Join(b.dir, fmt.Sprint("cluster-", b.controllers)), Binary: *binary,
		Sites: slices.Repeat([]int{sitesPerRegion}, len(trips)), RoundTrips: trips,
		Host:  func(region, site int) string { return testnet.SiteAddr(region, site).String() },
		Start: b.startAt, Dial: b.network.DialContext,
	})
	if err != nil {
		return nil, err
	}
	defer b.Close()
	if err := errors.Join(b.Start(), b.WaitReady(ctx)); err != nil {
		return nil, err
	}
	dial := func(ctx context.Context, addr string) (net.Conn, error) {
		return b.network.DialContext(ctx, "tcp", addr)
	}
	if b.observer, err = client.Dial([]string{b.Sites[sitesPerRegion].Addr}, client.WithDialer(dial)); err != nil {
		return nil, err
	}
	defer b.observer.Close()

	writtenIn := map[string]string{}
	for _, language := range languages {
		pool, key := b.newRecord()
		writtenIn[key] = language
		if _, err := b.controller(ctx, b.programs[language], sitesPerRegion, pool, "1"); err != nil {
			return nil, err
		}
		if _, err := b.controller(ctx, b.programs[language], 0, pool, "1", key); err != nil {
			return nil, err
		}
	}
	time.Sleep(settling + rand.N(time.Second))
	return b.darken(ctx, writtenIn)
}

// darken waits until each key has been written, cuts the first region off, and times each heir's first write.
func (b *bench) darken(ctx context.Context, writtenIn map[string]string) (map[string][]float64, error) {
	var struck time.Time
	fences := map[string]client.Fence{}
	gaps := map[string][]float64{}
	for change, err := range b.observer.Watch(ctx, b.Sites[0].Name+"/", client.Now) {
		key := change.Record.Key
		fence, awaited := fences[key]
		switch {
		case err != nil:
			return nil, err
		case change.Kind != client.Written:
		case struck.IsZero():
			fences[key] = change.Record.Fence
			if len(fences) == len(writtenIn) {
				struck = time.Now()
				if err := b.network.Darken(0); err != nil {
					return nil, err
				}
			}
		case awaited && change.Record.Fence > fence:
			gaps[writtenIn[key]] = append(gaps[writtenIn[key]], time.Since(struck).Seconds())
			delete(fences, key)
			if len(fences) == 0 {
				return gaps, nil
			}
		}
	}
	return nil, ctx.Err()
}
