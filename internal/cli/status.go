package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/client"
	"example.com/kestrel/internal/control/overview"
	"example.com/kestrel/internal/shared/sleep"
)

func init() { commands = append(commands, statusCommand) }

// The exit codes of a status that is checked.
var healthCodes = map[kestrelv1.StatusResponse_Health]int{kestrelv1.StatusResponse_DEGRADED: 7, kestrelv1.StatusResponse_UNAVAILABLE: 8}

// exitUnsafe says that some sites should not be stopped now.
const exitUnsafe = 9

// statusPause is the time between two looks of a status that waits.
const statusPause = 500 * time.Millisecond

func statusCommand() *cobra.Command {
	request := &kestrelv1.StatusRequest{}
	var all, check bool
	var wait time.Duration
	command := clientCommand(&cobra.Command{
		Use:   "status",
		Short: "Show the hierarchy, and what the cluster can survive right now",
		Args:  cobra.NoArgs,
	}, func(ctx context.Context, c *connection, _ []string) error {
		if wait < 0 {
			return usagef("--wait takes a time of 0 or more, not %v", wait)
		}
		flags := c.command.Flags()
		request.Restart = flags.Changed("safe-to-restart")
		if len(request.Stop) == 0 && (request.Restart || flags.Changed("safe-to-stop")) {
			return usagef("name the sites or regions that are to stop")
		}
		status, err := c.awaitStatus(ctx, request, time.Now().Add(wait))
		if err != nil {
			return err
		}
		if len(request.Stop) > 0 {
			return c.printStopVerdict(request, status)
		}
		var text strings.Builder
		writeStatus(&text, status, request.Region, all)
		if err := c.printMessage(status, "%s", strings.TrimRight(text.String(), "\n")); err != nil {
			return err
		}
		if code := healthCodes[status.Health]; code != 0 && (check || flags.Changed("wait")) {
			return codedError{code, fmt.Errorf("the cluster is %s", lower(status.Health))}
		}
		return nil
	})
	flags := command.Flags()
	flags.StringVar(&request.Region, "region", "", "probe and list every site of this region, and list only its groups")
	flags.BoolVar(&all, "all", false, "in a large fleet, list every group and not only those worst off")
	flags.BoolVar(&check, "check", false, "exit with 7 if the cluster is degraded, and with 8 if it is unavailable")
	flags.DurationVar(&wait, "wait", 0, "wait up to this long for the cluster to be healthy, then exit as with --check; or for a stop to be safe")
	flags.StringSliceVar(&request.Stop, "safe-to-stop", nil, "exit with 9 unless these `sites or regions` can be switched off together, with no election or failover")
	flags.StringSliceVar(&request.Stop, "safe-to-restart", nil, "exit with 9 unless every group keeps its majority while these `sites or regions` restart together")
	command.MarkFlagsMutuallyExclusive("safe-to-stop", "safe-to-restart", "check")
	return command
}

// awaitStatus returns the first status that is healthy, or that says that the stop is safe, or else the last by the
// deadline. It outwaits a node that is starting, but not a request that is wrong.
func (c *connection) awaitStatus(ctx context.Context, request *kestrelv1.StatusRequest, deadline time.Time) (*kestrelv1.StatusResponse, error) {
	for {
		look, cancel := context.WithTimeout(ctx, c.timeout)
		status, err := kestrelv1.NewAdminClient(c.Conn()).Status(look, request)
		cancel()
		read := client.ReadError(err)
		hopeless := errors.Is(read, client.ErrNotFound) || errors.Is(read, client.ErrInvalid) || errors.Is(read, client.ErrDenied)
		reached := status.GetHealth() == kestrelv1.StatusResponse_HEALTHY
		if len(request.Stop) > 0 {
			reached = status.GetStop().GetSafe()
		}
		if reached || hopeless || !time.Now().Before(deadline) || !sleep.For(ctx, statusPause) {
			return status, err
		}
	}
}

func (c *connection) printStopVerdict(request *kestrelv1.StatusRequest, status *kestrelv1.StatusResponse) error {
	what := "stop " + strings.Join(request.Stop, ", ")
	if request.Restart {
		what = "restart " + strings.Join(request.Stop, ", ")
	}
	if status.GetStop().GetSafe() {
		return c.printMessage(status, "It is safe to %s.", what)
	}
	lines := append([]string{"As seen from " + status.Site + ":"}, status.GetStop().GetObstacles()...)
	if err := c.printMessage(status, "%s", strings.Join(lines, "\n! ")); err != nil {
		return err
	}
	return codedError{exitUnsafe, fmt.Errorf("it is not safe to %s", what)}
}

func writeStatus(out io.Writer, status *kestrelv1.StatusResponse, only string, all bool) {
	fmt.Fprintf(out, "Cluster %s is %s, as seen from %s.\n%s\n", status.Cluster, lower(status.Health), status.Site, status.Verdict)
	for _, warning := range status.Warnings {
		fmt.Fprintln(out, "! "+warning)
	}
	if versions := overview.Versions(status.Regions); len(versions) == 1 {
		fmt.Fprintf(out, "Release %s. Format %d.\n", versions[0], status.Format)
	}
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	defer table.Flush()
	fmt.Fprintln(table, "\nREGION\tSITES\tUP\tSILENT\tQUORUM\tSTATE\tIF IT DIED NOW")
	for _, region := range status.Regions {
		state := "up"
		if region.Dark {
			state = "dark"
		}
		if region.Retiring {
			state += ", retiring"
		}
		fmt.Fprintf(table, "%s\t%d\t%d\t%d\t%s\t%s\t%s\n", region.Name, len(region.Sites),
			overview.CountSites(region, kestrelv1.SiteStatus_UP), overview.CountSites(region, kestrelv1.SiteStatus_SILENT), region.Quorum, state, region.HeirsDetail)
	}
	writeForecasts(table, status.Regions)
	writeRealms(table, status.Realms)
	writePools(table, status.Pools)
	writeQuotas(table, status.Quotas)
	writeGroups(table, status.Groups, only, all)
	writeLoads(table, status.Groups, only, all)

	header := "\nSITE\tREACH\tDUTY\tREPLICAS\tLEADS\tRELEASE\n"
	for _, region := range status.Regions {
		for _, site := range region.Sites {
			if region.Name == only || site.Duty != kestrelv1.SiteStatus_ACTIVE {
				fmt.Fprintf(table, "%s%s\t%s\t%s\t%d\t%d\t%s\n", header, site.Name, lower(site.Reach), lower(site.Duty), site.Replicas, site.Leads,
					orDash(site.Version, site.Version != ""))
				header = ""
			}
		}
	}
}

func writeForecasts(table io.Writer, regions []*kestrelv1.RegionStatus) {
	header := "\nLOSS OF\tFAILOVER\tBEARABLE\tWHY\n"
	for _, region := range regions {
		if forecast := region.Forecast; forecast != nil {
			bearable := "yes"
			if len(forecast.Unknowns) > 0 {
				bearable = "unknown"
			} else if !forecast.Bearable {
				bearable = "no"
			}
			fmt.Fprintf(table, "%s%s\t%s\t%s\t%s\n", header, region.Name, overview.About(forecast), bearable, overview.Why(forecast))
			header = ""
		}
	}
}

func writeGroups(table io.Writer, groups []*kestrelv1.GroupStatus, only string, all bool) {
	fmt.Fprintln(table, "\nGROUP\tREGION\tLEADER\tSLACK\tHOMES\tRECORDS\tVOTERS (!absent, +joining, ~witness)")
	hidden := 0
	if !all || only != "" {
		groups, hidden = overview.Notable(groups, only)
	}
	for _, g := range groups {
		var voters []string
		for _, site := range g.Voters {
			marks := ""
			if slices.Contains(g.Absent, site) {
				marks = "!"
			}
			if site == g.Witness {
				marks = "~" + marks
			}
			voters = append(voters, marks+site)
		}
		for _, site := range g.Joining {
			voters = append(voters, "+"+site)
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%d\t%s\t%s\t%s\n", g.Name, orDash(g.Region, g.Region != ""), orDash(g.Leader, g.Leader != ""), g.Slack,
			orDash(len(g.Homes), g.Kind == kestrelv1.GroupStatus_CELL), orDash(g.Records, g.HasCounts), strings.Join(voters, " "))
	}
	if hidden > 0 {
		fmt.Fprintf(table, "and %s, none worse off than these (--all lists them)\n", overview.Count(hidden, "more group"))
	}
}

// writeLoads lists the cells that are being written.
func writeLoads(table io.Writer, groups []*kestrelv1.GroupStatus, only string, all bool) {
	groups = slices.DeleteFunc(slices.Clone(groups), func(g *kestrelv1.GroupStatus) bool { return g.Load.GetOperationsPerSecond() == 0 })
	if !all || only != "" {
		groups, _ = overview.Notable(groups, only)
	}
	header := "\nLOAD OF\tOPS/S\tWRITE MS\tCOMMIT MS\tSLOWEST MS\tFROM\n"
	for _, g := range groups {
		fmt.Fprintf(table, "%s%s\t%s\t%s\t%s\t%s\t%s\n", header, g.Name, overview.Figure(g.Load.OperationsPerSecond), overview.Figure(g.Load.WriteMs),
			overview.Figure(g.Load.CommitMs), overview.Figure(g.Load.SlowestCommitMs), overview.Sources(g.Load))
		header = ""
	}
}

func orDash(value any, known bool) string {
	if !known {
		return "-"
	}
	return fmt.Sprint(value)
}

func lower(value fmt.Stringer) string { return strings.ToLower(value.String()) }
