package cli

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/control/overview"
)

func init() { commands = append(commands, statusCommand) }

func statusCommand() *cobra.Command {
	var region string
	var all bool
	command := clientCommand(&cobra.Command{
		Use:   "status",
		Short: "Show the hierarchy, and what the cluster can survive right now",
		Args:  cobra.NoArgs,
	}, func(ctx context.Context, c *connection, _ []string) error {
		ctx, cancel := context.WithTimeout(ctx, c.timeout)
		defer cancel()
		status, err := kestrelv1.NewAdminClient(c.Conn()).Status(ctx, &kestrelv1.StatusRequest{Region: region})
		if err != nil {
			return err
		}
		var text strings.Builder
		writeStatus(&text, status, region, all)
		return c.printMessage(status, "%s", strings.TrimRight(text.String(), "\n"))
	})
	command.Flags().StringVar(&region, "region", "", "probe and list every site of this region, and list only its groups")
	command.Flags().BoolVar(&all, "all", false, "in a large fleet, list every group and not only those worst off")
	return command
}

// printMessage is print for an answer of the API, which keeps its field names.
func (c *connection) printMessage(message proto.Message, format string, args ...any) error {
	encoded, err := protojson.MarshalOptions{UseProtoNames: true, EmitDefaultValues: true}.Marshal(message)
	if err != nil {
		return err
	}
	return c.print(json.RawMessage(encoded), format, args...)
}

func writeStatus(out io.Writer, status *kestrelv1.StatusResponse, only string, all bool) {
	fmt.Fprintf(out, "Cluster %s is %s, as seen from %s.\n%s\n", status.Cluster, lower(status.Health), status.Site, status.Verdict)
	for _, warning := range status.Warnings {
		fmt.Fprintln(out, "! "+warning)
	}
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	defer table.Flush()
	fmt.Fprintln(table, "\nREGION\tSITES\tUP\tSILENT\tQUORUM\tSTATE")
	for _, region := range status.Regions {
		state := "up"
		if region.Dark {
			state = "dark"
		}
		if region.Retiring {
			state += ", retiring"
		}
		fmt.Fprintf(table, "%s\t%d\t%d\t%d\t%s\t%s\n", region.Name, len(region.Sites),
			overview.CountSites(region, kestrelv1.SiteStatus_UP), overview.CountSites(region, kestrelv1.SiteStatus_SILENT), region.Quorum, state)
	}
	writeGroups(table, status.Groups, only, all)

	header := "\nSITE\tREACH\tDUTY\tREPLICAS\tLEADS\n"
	for _, region := range status.Regions {
		for _, site := range region.Sites {
			if region.Name == only || site.Duty != kestrelv1.SiteStatus_ACTIVE {
				fmt.Fprintf(table, "%s%s\t%s\t%s\t%d\t%d\n", header, site.Name, lower(site.Reach), lower(site.Duty), site.Replicas, site.Leads)
				header = ""
			}
		}
	}
}

func writeGroups(table io.Writer, groups []*kestrelv1.GroupStatus, only string, all bool) {
	fmt.Fprintln(table, "\nGROUP\tREGION\tLEADER\tSLACK\tHOMES\tRECORDS\tVOTERS (!absent, +joining)")
	hidden := 0
	if !all || only != "" {
		groups, hidden = overview.Notable(groups, only)
	}
	for _, g := range groups {
		var voters []string
		for _, site := range g.Voters {
			if slices.Contains(g.Absent, site) {
				site = "!" + site
			}
			voters = append(voters, site)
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

func orDash(value any, known bool) string {
	if !known {
		return "-"
	}
	return fmt.Sprint(value)
}

func lower(value fmt.Stringer) string { return strings.ToLower(value.String()) }
