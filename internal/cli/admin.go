package cli

import (
	"cmp"
	"context"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/config/yamlfile"
	"example.com/kestrel/internal/control/overview"
)

const (
	progressPeriod = 500 * time.Millisecond
	defaultWait    = 10 * time.Minute
)

func init() { commands = append(commands, adminCommand) }

func adminCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "admin",
		Short: "Change the hierarchy: sites, regions, cells and homes",
		Args:  cobra.NoArgs,
		RunE:  func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	command.AddCommand(applyCommand(), drainSiteCommand(), retireSiteCommand(), retireRegionCommand(), addHomeCommand(), addSpaceCommand(), growCommand(), moveHomeCommand())
	command.AddCommand(recoverCellCommand(), openHomeCommand(), vouchCommand(), quotaCommand(), retirePoolCommand(), finishUpgradeCommand())
	return command
}

// change is one run of a command that asks for something until the cluster has done it.
type change struct {
	*connection
	admin kestrelv1.AdminClient
	until time.Time
}

func changeCommand(command *cobra.Command, run func(ctx context.Context, c change, args []string) error) *cobra.Command {
	wait := command.Flags().Duration("wait", defaultWait, "watch the change for at most this long")
	return clientCommand(command, func(ctx context.Context, c *connection, args []string) error {
		if *wait < 0 {
			return usagef("--wait %v is negative", *wait)
		}
		return run(ctx, change{c, kestrelv1.NewAdminClient(c.Conn()), time.Now().Add(*wait)}, args)
	})
}

// follow repeats a call, printing its progress, until it is done. If gone is set, that is what it
// means when the call's subject ceases to exist.
func (c change) follow(ctx context.Context, gone string, call func(context.Context) (*kestrelv1.Progress, error)) error {
	for last := ""; ; {
		callCtx, cancel := context.WithTimeout(ctx, c.timeout)
		progress, err := call(callCtx)
		cancel()
		switch {
		case err == nil:
		case last == "":
			return adminError(err)
		case gone != "" && status.Code(err) == codes.NotFound:
			progress = &kestrelv1.Progress{Done: true, Detail: gone}
		default:
			// The change has been asked for, so no later error can say that it will not happen.
			progress = &kestrelv1.Progress{Detail: "no news: " + status.Convert(err).Message()}
		}
		if progress.Detail != last && ctx.Err() == nil {
			if err := c.printMessage(progress, "%s", progress.Detail); err != nil {
				return err
			}
			last = progress.Detail
		}
		if progress.Done {
			return nil
		}
		if progress.Reversed {
			return codedError{exitUnknown, fmt.Errorf("not done (%s): run the command again to start over", last)}
		}
		if ctx.Err() != nil || time.Now().After(c.until) {
			return codedError{exitUnknown, fmt.Errorf("not done yet (%s): run the command again to go on", last)}
		}
		time.Sleep(progressPeriod)
	}
}

// begin is follow for a change that can be reversed. Only its first call asks for it, and the rest only watch: one
// of those may arrive long after the command has ended. The first is sent once, and if it fails so does the command.
func (c change) begin(ctx context.Context, gone string, watch *bool, call func(context.Context) (*kestrelv1.Progress, error)) error {
	return c.follow(ctx, gone, func(ctx context.Context) (*kestrelv1.Progress, error) {
		progress, err := call(ctx)
		*watch = true
		return progress, err
	})
}

// adminError keeps a broken connection from passing for a refusal.
func adminError(err error) error {
	if code := status.Code(err); code == codes.Unknown || code == codes.Unavailable || code == codes.DeadlineExceeded || code == codes.Canceled {
		return codedError{exitUnknown, fmt.Errorf("%s", status.Convert(err).Message())}
	}
	return err
}

// drainSite moves a site's replicas and then its controllers' records, or undoes that.
func (c change) drainSite(ctx context.Context, site string, undo bool) error {
	replicas := &kestrelv1.DrainSiteRequest{Site: site, Undo: undo}
	records := &kestrelv1.DrainRequest{Site: site, Undo: undo, OffDuty: true}
	err := c.begin(ctx, "site "+site+" has been retired", &replicas.Watch, func(ctx context.Context) (*kestrelv1.Progress, error) {
		progress, err := c.admin.DrainSite(ctx, replicas)
		// The cells take no order for a site that has been retired, which has drained it anyway.
		records.Watch = status.Code(err) == codes.NotFound
		return progress, err
	})
	if err != nil {
		return err
	}
	return c.begin(ctx, "", &records.Watch, func(ctx context.Context) (*kestrelv1.Progress, error) {
		drained, err := kestrelv1.NewOwnershipClient(c.Conn()).Drain(ctx, records)
		if err != nil {
			// The map has changed, so no refusal speaks for the command.
			err = status.Errorf(codes.Unknown, "done for the replicas of site %s, but not yet for its controllers: %s", site, status.Convert(err).Message())
		}
		if undo {
			return &kestrelv1.Progress{Done: true, Detail: "the controllers of site " + site + " may inherit records"}, err
		}
		if records.Watch {
			// The count is good even if the site's region does not answer, or has forgotten it.
			if progress, _ := c.admin.DrainSite(ctx, replicas); progress.GetReversed() {
				return progress, nil
			}
		}
		held := int(drained.GetRemaining())
		return &kestrelv1.Progress{Done: held == 0, Detail: "the controllers of site " + site + " hold " + overview.Count(held, "record")}, err
	})
}

func applyCommand() *cobra.Command {
	request := &kestrelv1.ApplyTopologyRequest{}
	command := clientCommand(&cobra.Command{
		Use:   "apply TOPOLOGY",
		Short: "Add a topology file's new sites and regions, and take its addresses and settings",
		Args:  cobra.ExactArgs(1),
	}, func(ctx context.Context, c *connection, args []string) (err error) {
		if request.Topology, err = yamlfile.Read(args[0]); err != nil {
			return usagef("%w", err)
		}
		ctx, cancel := context.WithTimeout(ctx, c.timeout)
		defer cancel()
		response, err := kestrelv1.NewAdminClient(c.Conn()).ApplyTopology(ctx, request)
		if err != nil {
			return adminError(err)
		}
		lines := response.Changes
		switch {
		case len(lines) == 0:
			lines = append(lines, "nothing to change")
		case request.DryRun:
			lines = append(lines, "(a dry run: nothing was changed)")
		}
		for _, kept := range response.Kept {
			lines = append(lines, kept+" is not in the file, and stays until it is retired")
		}
		return c.printMessage(response, "%s", strings.Join(lines, "\n"))
	})
	command.Flags().BoolVar(&request.DryRun, "dry-run", false, "only list the changes")
	command.Flags().StringSliceVar(&request.Revive, "revive", nil, "bring back these retired `sites or regions`, which the file lists")
	return command
}

func drainSiteCommand() *cobra.Command {
	request := &kestrelv1.DrainRegionRequest{}
	command := changeCommand(&cobra.Command{
		Use:   "drain {SITE | --region REGION}",
		Short: "Move the replicas, leaders and controllers' records of a site or a region elsewhere",
		Args:  cobra.MaximumNArgs(1),
	}, func(ctx context.Context, c change, args []string) error {
		if (len(args) == 0) == (request.Region == "") {
			return usagef("name either a site or a --region")
		}
		if len(args) == 1 {
			return c.drainSite(ctx, args[0], request.Undo)
		}
		return c.begin(ctx, "region "+request.Region+" has been retired", &request.Watch,
			func(ctx context.Context) (*kestrelv1.Progress, error) { return c.admin.DrainRegion(ctx, request) })
	})
	command.Flags().StringVar(&request.Region, "region", "", "drain all the sites of this `region` at once")
	command.Flags().BoolVar(&request.Undo, "undo", false, "put it back in service")
	return command
}

func retirePoolCommand() *cobra.Command {
	request := &kestrelv1.RetirePoolRequest{}
	command := changeCommand(&cobra.Command{
		Use:   "retire-pool POOL",
		Short: "Free the records that wait for a stopped application; their values stay",
		Args:  cobra.ExactArgs(1),
	}, func(ctx context.Context, c change, args []string) error {
		request.Pool = args[0]
		return c.begin(ctx, "", &request.Begun, func(ctx context.Context) (*kestrelv1.Progress, error) { return c.admin.RetirePool(ctx, request) })
	})
	command.Flags().BoolVar(&request.Force, "force", false, "go ahead although the pool has controllers; they keep what they hold")
	return command
}

func retireSiteCommand() *cobra.Command {
	request := &kestrelv1.RetireSiteRequest{}
	command := changeCommand(&cobra.Command{
		Use:   "retire-site SITE",
		Short: "Drain a site and remove it from the cluster; its home stays",
		Args:  cobra.ExactArgs(1),
	}, func(ctx context.Context, c change, args []string) error {
		request.Site = args[0]
		return c.begin(ctx, "site "+args[0]+" is retired: stop its node and revoke its certificate", &request.Watch,
			func(ctx context.Context) (*kestrelv1.Progress, error) { return c.admin.RetireSite(ctx, request) })
	})
	command.Flags().BoolVar(&request.Force, "force", false, "go ahead even if one region will have most of a group's voters")
	return command
}

func retireRegionCommand() *cobra.Command {
	request := &kestrelv1.RetireRegionRequest{}
	command := changeCommand(&cobra.Command{
		Use:   "retire-region REGION",
		Short: "Hand a region's cells to another region, and remove it and its sites",
		Args:  cobra.ExactArgs(1),
	}, func(ctx context.Context, c change, args []string) error {
		request.Region = args[0]
		return c.begin(ctx, "region "+args[0]+" is retired: stop its nodes and revoke their certificates", &request.Watch,
			func(ctx context.Context) (*kestrelv1.Progress, error) { return c.admin.RetireRegion(ctx, request) })
	})
	command.Flags().StringVar(&request.Successor, "to", "", "the `region` that takes the cells (default: its first backup)")
	command.Flags().BoolVar(&request.Force, "force", false, "go ahead even if what remains can survive less")
	return command
}

func addHomeCommand() *cobra.Command {
	return homeCommand(&cobra.Command{
		Use:   "add-home HOME REGION",
		Short: "Create a home in a region",
		Args:  cobra.ExactArgs(2),
	}, &kestrelv1.AddHomeRequest{})
}

func growCommand() *cobra.Command {
	var ofRealm bool
	command := changeCommand(&cobra.Command{
		Use:   "grow REGION CELLS",
		Short: "Add cells to a region until it has so many",
		Args:  cobra.ExactArgs(2),
	}, func(ctx context.Context, c change, args []string) error {
		cells, err := strconv.ParseUint(args[1], 10, 16)
		if err != nil {
			return usagef("%q is not a number of cells", args[1])
		}
		return c.follow(ctx, "", func(ctx context.Context) (*kestrelv1.Progress, error) {
			return c.admin.GrowRegion(ctx, &kestrelv1.GrowRegionRequest{Region: args[0], Cells: uint32(cells), OfRealm: ofRealm})
		})
	})
	command.Flags().BoolVar(&ofRealm, "of-realm", false, "count the cells of the region's realm, and not its others")
	return command
}

func moveHomeCommand() *cobra.Command {
	request := &kestrelv1.MoveHomeRequest{Repeats: true}
	command := changeCommand(&cobra.Command{
		Use:   "move-home HOME CELL|REGION",
		Short: "Move a home's records and leases to another cell",
		Args:  cobra.ExactArgs(2),
	}, func(ctx context.Context, c change, args []string) error {
		request.Home, request.To = args[0], args[1]
		for from := ""; ; {
			callCtx, cancel := context.WithTimeout(ctx, c.timeout)
			moved, err := c.admin.MoveHome(callCtx, request)
			cancel()
			if err != nil && from != "" && status.Code(err) == codes.Unavailable {
				return codedError{exitUnknown, fmt.Errorf("home %s may still be moving: %s", args[0], status.Convert(err).Message())}
			} else if err != nil {
				return adminError(err)
			}
			from = cmp.Or(from, moved.From)
			moved.From, request.To = from, moved.To
			switch {
			case moved.From == moved.To:
				return c.printMessage(moved, "home %s is already in %s", args[0], moved.To)
			case !moved.Copying:
				return c.printMessage(moved, "home %s moved from %s to %s", args[0], moved.From, moved.To)
			case time.Now().After(c.until):
				return codedError{exitUnknown, fmt.Errorf("the values of home %s are still on their way to %s, and the move goes on", args[0], moved.To)}
			}
		}
	})
	command.Flags().BoolVar(&request.AtOnce, "at-once", false, "do not send the values ahead: a large home moves sooner, but is not served meanwhile")
	return command
}
