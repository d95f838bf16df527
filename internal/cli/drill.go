package cli

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"example.com/kestrel/internal/lab/drill"
	"example.com/kestrel/internal/lab/history"
	"example.com/kestrel/internal/lab/load"
	"example.com/kestrel/internal/shared/quantity"
)

func init() { commands = append(commands, drillCommand) }

const scenarioGroup, partGroup = "scenarios", "parts"

func drillCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "drill",
		Short: "Break a cluster under load, and check that it kept its promises",
		Long: `Start a cluster, load it through the client library, inject a fault, and check the
recorded history against the promises. The exit code is 0 only if they held.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	command.AddGroup(&cobra.Group{ID: scenarioGroup, Title: "Drills:"}, &cobra.Group{ID: partGroup, Title: "Parts of a drill that spans machines:"})
	for _, scenario := range drill.Scenarios() {
		command.AddCommand(scenarioCommand(scenario))
	}
	command.AddCommand(drillFleetCommand())
	command.AddCommand(drillPartCommands()...)
	command.AddCommand(drillShowCommand())
	command.AddCommand(&cobra.Command{
		Use: "worker", Hidden: true, Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return drill.Work(command.Context(), command.InOrStdin(), command.OutOrStdout())
		},
	}, &cobra.Command{
		Use: "search-worker", Hidden: true, Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return drill.WorkOnSearch(command.Context(), command.InOrStdin())
		},
	})
	return command
}

func scenarioCommand(scenario drill.Scenario) *cobra.Command {
	o := scenario.Defaults()
	var output drillOutput
	command := &cobra.Command{
		Use: scenario.Name, Short: scenario.Summary, GroupID: scenarioGroup, Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := o.Validate(); err != nil {
				return codedError{exitUsage, err}
			}
			if !command.Flags().Changed("rest-limit") {
				o.RestLimit = o.UsualRestLimit()
			}
			o.Progress = progressTo(command)
			result, err := drill.Run(command.Context(), scenario, o)
			if err != nil {
				return err
			}
			return output.write(command, result)
		},
	}
	flags := command.Flags()
	flags.SortFlags = false
	flags.IntVar(&o.Regions, "regions", o.Regions, "the number of regions")
	shapeFlags(flags, &o.Shape)
	workloadFlags(flags, &o.Workload)
	ttlFlag(flags, &o.Shape, &o.Workload)
	flags.Float64Var(&o.Loss, "loss", o.Loss, "the `fraction` of packets lost between regions, such as 0.01")
	flags.DurationVar(&o.Jitter, "jitter", o.Jitter, "the most that is added at random to a round trip")
	flags.DurationVar(&o.SiteRoundTrip, "site-round-trip", o.SiteRoundTrip, "the round trip between two sites of a region, where --loss and --jitter then apply too")
	flags.BoolVar(&o.NoOffloads, "no-offloads", o.NoOffloads, "carry each TCP segment by itself, so that acknowledgements count as on a tunnel")
	flags.Var(&o.SiteBandwidth, "site-bandwidth", "the most that each node sends to all others, such as 400Mbit (default: no limit)")
	flags.Float64Var(&o.SiteLimits.CPU, "site-cpu", o.SiteLimits.CPU, "the `share` of a core that each node may use, such as 0.15; 0 is no limit")
	flags.Var((*byteCount)(&o.SiteLimits.MemoryBytes), "site-memory", "the memory that each node may use, such as 256MB (default: no limit)")
	flags.StringVar(&o.Binary, "binary", "", "run the nodes and the load from another build's `program`, which must read this one's files")
	flags.BoolVar(&o.Loopback, "loopback", false, "do without the test network, and so without delay")
	flags.BoolVar(&o.ClientTLS, "client-tls", false, "make controllers use TLS, as nodes always do")
	flags.DurationVar(&o.Warmup, "warmup", o.Warmup, "how long traffic runs before it is measured")
	flags.DurationVar(&o.RestLimit, "rest-limit", 0, restUsage+" (default: 10m from 512 MiB of records, and else 0)")
	flags.DurationVar(&o.Calm, "calm", o.Calm, "how long traffic is measured before the fault")
	flags.DurationVar(&o.FaultFor, "fault-for", 0, "the least that a fault lasts (default: the drill's own time)")
	if scenario.Name == "region-dark" {
		flags.BoolVar(&o.Repair, "repair", false, "stay dark until every group has all its voters again, and time that")
		flags.StringVar((*string)(&o.SlowSurvivor), "slow-survivor", "", "give one `voter` of the first lost cell a tenth of its processor time: leader, near or far")
	}
	if scenario.Name == "rolling-upgrade" {
		flags.StringVar(&o.Next, "next", "", "the `program` of the release to upgrade to (default: the same one)")
	}
	if scenario.HasTargets {
		flags.BoolVar(&o.Targets, "targets", false, "fail if a target for throughput or latency is missed; give the drill idle cores")
	}
	flags.Uint64Var(&o.Seed, "seed", o.Seed, "draws the faults that are random")
	flags.StringVar(&o.Dir, "dir", "", "a new `directory` for data, logs and histories, which is kept (default: a temporary one)")
	flags.StringSliceVar(&o.Profile, "profile", nil, "`sites` whose nodes' CPU profiles are written to --dir")
	output.flags(flags)
	return command
}

func drillShowCommand() *cobra.Command {
	return &cobra.Command{
		Use: "show RECORD HISTORY...", Short: "Print all that some history files hold on one record", Args: cobra.MinimumNArgs(2),
		RunE: func(command *cobra.Command, args []string) error {
			record, err := strconv.ParseUint(args[0], 10, 32)
			if err != nil {
				return usagef("%q is not a record's number", args[0])
			}
			var ops []history.Op
			err = history.ScanFiles(args[1:], func(op history.Op) {
				if op.Record == uint32(record) {
					ops = append(ops, op)
				}
			})
			slices.SortStableFunc(ops, func(a, b history.Op) int { return cmp.Compare(a.Start, b.Start) })
			for _, op := range ops {
				fmt.Fprintln(command.OutOrStdout(), &op)
			}
			return err
		},
	}
}

const restUsage = "let traffic run for up to so long, until no cell, home or voter is due to move; 0 does not wait"

func shapeFlags(flags *pflag.FlagSet, s *drill.Shape) {
	flags.IntSliceVar(&s.Sites, "sites", s.Sites, "the sites in each region: one `count`, or a list such as 200,50,120")
	flags.BoolVar(&s.Uneven, "uneven", false, "give sites from one to eight shares of the records")
	flags.DurationVar(&s.RoundTrip, "round-trip", 0, "the round trip between all regions (default: 80 to 250 ms)")
	flags.IntVar(&s.Settings.SitesPerCell, "sites-per-cell", s.Settings.SitesPerCell, "how many sites' homes one cell stores (default 5)")
	flags.StringVar(&s.Settings.VoterSpread, "voter-spread", s.Settings.VoterSpread, "a quorum's voters in its own region and in each backup, such as 1-2-2 (default: 2-2-2 where that fits)")
}

func workloadFlags(flags *pflag.FlagSet, w *load.Workload) {
	flags.IntVar(&w.Records, "records", w.Records, "records in the fleet")
	flags.Float64Var(&w.Writes, "writes", w.Writes, "writes a second in the fleet")
	flags.Float64Var(&w.Reads, "reads", w.Reads, "reads a second")
	flags.Float64Var(&w.Creates, "creates", w.Creates, "new records a second")
	flags.Float64Var(&w.Deletes, "deletes", w.Deletes, "records deleted and created again a second")
	flags.Float64Var(&w.Handoffs, "handoffs", w.Handoffs, "handoffs a second")
	flags.Float64Var(&w.Churn, "churn", 0, "subscribers a second that get a record, and delete it after 5 s on average")
	flags.Float64Var(&w.Wanted, "wanted", 0, "the `share` of the lost records that are asked for, 1 s after the fault")
	flags.IntVar(&w.Storm, "storm", 0, "records that each surviving site creates at once, 2 s after a fault")
	flags.IntVar(&w.Controllers, "controllers", 0, "controllers at each site (default 1)")
	flags.IntVar(&w.Pools, "pools", 0, "pools among which a site's controllers are dealt (default: up to 5)")
	flags.Float64Var(&w.Scattered, "scattered", 0, "the `share` of records that start at any site of their region or its two nearest")
	flags.BoolVar(&w.Failback, "failback", false, "have controllers take their records back when they return")
	flags.BoolVar(&w.ColdStart, "cold-start", false, "start all nodes and controllers at once")
	flags.IntVar(&w.Hosts, "hosts", w.Hosts, "hosts in the fleet, each reporting every second")
	flags.Float64Var(&w.Queries, "queries", w.Queries, "searches a second")
	flags.BoolVar(&w.NearClocks, "trust-near-clocks", w.NearClocks, "searches ask no other region for the time")
	flags.IntVar(&w.ValueBytes, "value-bytes", w.ValueBytes, "the size of a value")
	flags.IntVar(&w.MaxValueBytes, "max-value-bytes", 0, "vary values from --value-bytes up to this size")
	flags.IntVar(&w.Capacity, "capacity", 0, "records that each controller may inherit (default: ten controllers' worth)")
}

func ttlFlag(flags *pflag.FlagSet, s *drill.Shape, w *load.Workload) {
	const usage = "the sessions' TTL, a `duration`. The fleet's setting follows it as far as the round trips allow (default: 1.7s, or the drill's own)"
	flags.Func("ttl", usage, func(text string) (err error) {
		w.TTL, err = time.ParseDuration(text)
		s.Settings.TTL = w.TTL.Truncate(time.Millisecond)
		return err
	})
}

func progressTo(command *cobra.Command) func(string, ...any) {
	began := time.Now()
	return func(format string, args ...any) {
		fmt.Fprintf(command.ErrOrStderr(), "%6.1fs  %s\n", time.Since(began).Seconds(), fmt.Sprintf(format, args...))
	}
}

// drillOutput is where a verdict goes.
type drillOutput struct {
	json   bool
	report string
}

func (o *drillOutput) flags(flags *pflag.FlagSet) {
	flags.StringVar(&o.report, "report", "", "write an HTML report with plots to this `file`")
	flags.BoolVar(&o.json, "json", false, "print the result as one line of JSON")
}

func (o *drillOutput) write(command *cobra.Command, result *drill.Result) (err error) {
	if o.json {
		err = errors.Join(result.Print(command.ErrOrStderr()), json.NewEncoder(command.OutOrStdout()).Encode(result))
	} else {
		err = result.Print(command.OutOrStdout())
	}
	if o.report != "" {
		var page bytes.Buffer
		err = errors.Join(err, result.WriteReport(&page), os.WriteFile(o.report, page.Bytes(), 0o644))
	}
	if err == nil && !result.Passed {
		return errors.New("the drill failed")
	}
	return err
}

// byteCount is the value of a flag such as 256MB or 1GiB.
type byteCount int64

func (b *byteCount) Set(text string) error {
	const least, most = 1 << 20, 1 << 50
	size, ok := quantity.Parse(text)
	if !ok || size.Unit != quantity.Bytes || size.Value < least || size.Value > most {
		return errors.New("a size is at least 1MiB, and is written like 256MB or 1GiB")
	}
	*b = byteCount(size.Value)
	return nil
}

func (b *byteCount) String() string { return quantity.FormatBytes(float64(*b)) }

func (*byteCount) Type() string { return "size" }
