package cli

import (
	"context"
	"errors"
	"fmt"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/client"
	"example.com/kestrel/internal/shared/sleep"
)

func init() { commands = append(commands, rebalanceCommand, peersCommand) }

func rebalanceCommand() *cobra.Command {
	request := &kestrelv1.RebalanceRequest{}
	command := changeCommand(&cobra.Command{
		Use:   "rebalance --pool POOL",
		Short: "Even out a pool's records in proportion to its controllers' capacities",
		Long: "Moves records, with their bundles, from the controllers that hold more than their share to the others of their region.\n" +
			"It waits during a failover, and exits with 0 once the pool is even. A signal stops it, and it can be run again at any time.",
		Args: cobra.NoArgs,
	}, func(ctx context.Context, c change, _ []string) error {
		if request.Pool == "" {
			return usagef("name a pool with --pool")
		}
		return c.rebalance(ctx, request)
	})
	flags := command.Flags()
	flags.StringVar(&request.Pool, "pool", "", "the `pool` to even out")
	flags.StringVar(&request.Region, "region", "", "only the controllers of this `region`")
	flags.BoolVar(&request.AcrossRegions, "across-regions", false, "let records change regions")
	flags.BoolVar(&request.DryRun, "dry-run", false, "only show each controller's share")
	flags.Lookup("wait").Usage = "stop after this long"
	return command
}

// rebalance starts again, on any node, if its node goes away or falls silent.
func (c change) rebalance(ctx context.Context, request *kestrelv1.RebalanceRequest) error {
	ctx, cancel := context.WithDeadline(ctx, c.until)
	defer cancel()
	for last := ""; ; sleep.For(ctx, progressPeriod) {
		err := c.followRebalance(ctx, request, &last)
		code := status.Code(err)
		switch {
		case err == nil:
			return nil
		case ctx.Err() != nil || !time.Now().Before(c.until):
			return codedError{exitUnknown, errors.New("stopped before the pool was even: run the command again to go on")}
		case last == "":
			return adminError(err)
		case code != codes.Unavailable && code != codes.Canceled && !errors.Is(err, client.ErrRefused):
			// Records may have moved, so no refusal speaks for the command.
			return codedError{exitUnknown, errors.New(status.Convert(err).Message())}
		}
	}
}

// followRebalance prints one call's progress, whenever that differs from the last.
func (c change) followRebalance(ctx context.Context, request *kestrelv1.RebalanceRequest, last *string) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	// A step may take as long as a request.
	silent := time.AfterFunc(c.timeout, cancel)
	defer silent.Stop()
	stream, err := c.admin.Rebalance(ctx, request)
	for err == nil {
		var progress *kestrelv1.RebalanceProgress
		if progress, err = stream.Recv(); err != nil {
			break
		}
		silent.Reset(2 * c.timeout)
		if progress.Done && !c.json {
			c.writeShares(progress.Shares)
		}
		if progress.Detail != *last {
			*last, err = progress.Detail, c.printMessage(progress, "%s", progress.Detail)
		}
		if progress.Done {
			// The node notes the outcome in its audit trail before it ends the stream.
			_, _ = stream.Recv()
			break
		}
	}
	return err
}

func (c *connection) writeShares(shares []*kestrelv1.RebalanceProgress_Share) {
	table := tabwriter.NewWriter(c.command.OutOrStdout(), 0, 0, 2, ' ', 0)
	defer table.Flush()
	fmt.Fprintln(table, "CONTROLLER\tSITE\tREGION\tCAPACITY\tHELD\tSHARE")
	for _, s := range shares {
		fmt.Fprintf(table, "%s\t%s\t%s\t%d\t%d\t%.0f\n", s.Name, s.Site, s.Region, s.Capacity, s.Held, s.Share)
	}
}

func peersCommand() *cobra.Command {
	var pool string
	command := clientCommand(&cobra.Command{
		Use:   "peers --pool POOL",
		Short: "List a pool's controllers, as one of them may",
		Args:  cobra.NoArgs,
	}, func(ctx context.Context, c *connection, _ []string) error {
		peers, err := c.Peers(ctx, pool)
		for _, p := range peers {
			object := map[string]any{
				"name": p.Name, "site": p.Site, "region": p.Region, "held": p.Held, "capacity": p.Capacity, "spare": p.Spare, "draining": p.Draining,
			}
			if err := c.print(object, "%s region=%s held=%d capacity=%d spare=%d draining=%t", p, p.Region, p.Held, p.Capacity, p.Spare, p.Draining); err != nil {
				return err
			}
		}
		return err
	})
	command.Flags().StringVar(&pool, "pool", "", "the `pool` to list")
	return command
}
