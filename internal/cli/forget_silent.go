package cli

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/client"
	"example.com/kestrel/internal/control/overview"
	"example.com/kestrel/internal/shared/sleep"
)

const (
	// So many sites are told at once.
	forgettingAtOnce = 128
	// A site that refuses may have yet to read its list, and is asked again after this pause.
	forgetPause = 500 * time.Millisecond
)

// forgetSilentEverywhere tells each site of the fleet that its silent hosts are gone. One that fails holds up no other.
func (c *connection) forgetSilentEverywhere(ctx context.Context) error {
	sites, err := c.allSites(ctx)
	if err != nil {
		return err
	}
	var calls errgroup.Group
	calls.SetLimit(forgettingAtOnce)
	failures := make([]error, len(sites))
	for i, site := range sites {
		calls.Go(func() error {
			failures[i] = c.forgetSilentAt(ctx, site.Addr)
			return failures[i]
		})
	}
	if calls.Wait() == nil {
		result := map[string]any{"forgotten": true, "sites": len(sites)}
		return c.print(result, "the silent hosts of %s are no longer awaited", overview.Count(len(sites), "site"))
	}
	failed := 0
	for i, err := range failures {
		if err != nil {
			failed++
			fmt.Fprintf(c.command.ErrOrStderr(), "%s at %s: %v\n", sites[i].Name, sites[i].Addr, err)
		}
	}
	// The others have taken it, so this is no refusal.
	return codedError{exitUnknown, fmt.Errorf("%d of %d sites may still wait for their silent hosts: repeat the command at those", failed, len(sites))}
}

func (c *connection) allSites(ctx context.Context) (sites []*kestrelv1.SiteStatus, err error) {
	ctx, cancel := context.WithTimeout(ctx, c.timeout)
	defer cancel()
	status, err := kestrelv1.NewAdminClient(c.Conn()).Status(ctx, &kestrelv1.StatusRequest{})
	if err != nil {
		return nil, err
	}
	for _, region := range status.Regions {
		sites = append(sites, region.Sites...)
	}
	if len(sites) == 0 {
		return nil, codedError{exitRefused, fmt.Errorf("site %s has no maps of the fleet yet", status.Site)}
	}
	return sites, nil
}

func (c *connection) forgetSilentAt(ctx context.Context, addr string) error {
	site := *c
	site.addrs = addr
	if err := site.dial(); err != nil {
		return err
	}
	defer site.Close()
	ctx, cancel := context.WithTimeout(ctx, c.timeout)
	defer cancel()
	for {
		err := site.ForgetSilent(ctx)
		if !errors.Is(err, client.ErrRefused) || !sleep.For(ctx, forgetPause) {
			return err
		}
	}
}
