package cli

import (
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"example.com/kestrel/internal/lab/bench"
)

func init() { commands = append(commands, newBench) }

func newBench() *cobra.Command {
	var (
		options bench.Options
		asJSON  bool
	)
	family := &cobra.Command{Use: "bench", Short: "Time a cluster of its own, and check every answer"}
	flags := family.PersistentFlags()
	flags.BoolVar(&options.WAN, "wan", false, "put the regions 80 to 100 ms apart on the test network (Linux, root)")
	flags.IntVar(&options.NodeCores, "node-cores", 2, "GOMAXPROCS of each node")
	flags.StringVar(&options.Keep, "keep", "", "a new folder in which to leave the cluster's logs and profiles")
	flags.BoolVar(&asJSON, "json", false, "print one object for each result")

	add := func(use, short string, least func() int, run func(*cobra.Command) error) *cobra.Command {
		command := &cobra.Command{Use: use, Short: short, Args: cobra.NoArgs, RunE: func(command *cobra.Command, _ []string) error {
			if options.NodeCores < 1 || least() < 1 {
				return codedError{exitUsage, errors.New("cores and times must be positive, and records at least 1,000 (25,600 for cost)")}
			}
			options.Report = func(result bench.Result) {
				if asJSON {
					_ = json.NewEncoder(command.OutOrStdout()).Encode(result)
				} else {
					fmt.Fprintln(command.OutOrStdout(), result)
				}
			}
			return run(command)
		}}
		family.AddCommand(command)
		return command
	}

	var shape bench.OperationsShape
	flags = add("operations", "Time each operation through each interface",
		func() int { return min(shape.Records/1000, int(shape.Period)) },
		func(command *cobra.Command) error { return bench.Operations(command.Context(), options, shape) }).Flags()
	flags.IntVar(&shape.Records, "records", 100_000, "records in the long list; hosts are a tenth and crowds a hundredth of that")
	flags.DurationVar(&shape.Period, "period", 500*time.Millisecond, "how long to repeat each operation")
	flags.StringVar(&shape.Only, "only", "", "run only the lines whose name and interface match this regular expression")
	flags.StringVar(&shape.Python, "python", "", "the folder that holds the Python client; without it, Python is left out")

	load := bench.EtcdShape
	flags = add("cost", "Count fenced writes per core-second at saturation",
		func() int { return load.Records / (load.Controllers * load.Batch) },
		func(command *cobra.Command) error { return bench.Cost(command.Context(), options, load) }).Flags()
	flags.IntVar(&load.Records, "records", load.Records, "records of 1 KiB in the cell")

	var records int
	add("growth", "Time restart, catch-up, failover and a move of one large home", func() int { return records / 1000 },
		func(command *cobra.Command) error { return bench.Growth(command.Context(), options, records) }).
		Flags().IntVar(&records, "records", 65_000, "records of 1 KiB in the home")
	return family
}
