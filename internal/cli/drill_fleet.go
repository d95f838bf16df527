package cli

import (
	"github.com/spf13/cobra"

	"example.com/kestrel/internal/lab/drill"
)

func drillFleetCommand() *cobra.Command {
	fleet := drill.Fleet{FleetPlan: drill.DefaultFleetPlan()}
	var output drillOutput
	command := &cobra.Command{
		Use: "fleet", Short: "A region of separate machines goes dark; start the same command on each", GroupID: scenarioGroup, Args: cobra.NoArgs,
		Long: `Start this on every machine, with the same options. The last one listed leads the others
through the drill and prints the result. All exit 0 only if it passed. Use a private network.`,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := fleet.Validate(); err != nil {
				return codedError{exitUsage, err}
			}
			fleet.Progress = progressTo(command)
			result, err := fleet.Run(command.Context())
			if result == nil {
				return err
			}
			return output.write(command, result)
		},
	}
	flags := command.Flags()
	flags.SortFlags = false
	machinesFlags(flags, &fleet.Plan)
	flags.StringVar(&fleet.Dir, "dir", "", "a new `directory` for this machine's data, logs and histories; all but the data is kept")
	flags.StringVar(&fleet.Host, "machine", "", "this machine's `host` (default: the one that has its address)")
	flags.StringVar((*string)(&fleet.Fault), "fault", string(fleet.Fault), "what befalls the first region: dark, cut (off alive) or frozen (which needs no root)")
	flags.IntVar(&fleet.PausedOwners, "pause-owners", 0, "after the recovery, freeze the controllers of so many `machines` for 10 s")
	flags.BoolVar(&fleet.ClocksApart, "clocks-apart", false, "give every node and load a monotonic clock of its own, seconds from the next")
	shapeFlags(flags, &fleet.Shape)
	workloadFlags(flags, &fleet.Plan.Workload)
	ttlFlag(flags, &fleet.Shape, &fleet.Plan.Workload)
	flags.DurationVar(&fleet.Warmup, "warmup", fleet.Warmup, "how long traffic runs before it is measured")
	flags.DurationVar(&fleet.RestLimit, "rest-limit", fleet.RestLimit, restUsage)
	flags.DurationVar(&fleet.Calm, "calm", fleet.Calm, "how long traffic is measured before the fault")
	flags.DurationVar(&fleet.FaultFor, "fault-for", fleet.FaultFor, "how long the fault lasts")
	flags.DurationVar(&fleet.Recovery, "recovery", fleet.Recovery, "how long traffic runs after the fault")
	flags.DurationVar(&fleet.ClockError, "clock-error", fleet.ClockError, "the error that may remain in the clocks once they are measured")
	flags.DurationVar(&fleet.JoinLimit, "join-limit", fleet.JoinLimit, "how long to wait for all machines to start, before going on without the rest")
	flags.DurationVar(&fleet.StepLimit, "step-limit", fleet.StepLimit, "give up the set-up, or any other step, after so long")
	flags.BoolVar(&fleet.Profile, "profile", false, "write CPU and heap profiles of the surviving nodes to --dir")
	output.flags(flags)
	requireFlags(command, "region", "dir")
	return command
}
