package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"example.com/kestrel/internal/lab/check"
	"example.com/kestrel/internal/lab/drill"
	"example.com/kestrel/internal/lab/history"
	"example.com/kestrel/internal/lab/load"
)

func drillPartCommands() []*cobra.Command {
	parts := []*cobra.Command{drillPlanCommand(), drillNodesCommand(), drillLoadCommand(), drillCheckCommand(), drillMergeCommand()}
	for _, part := range parts {
		part.GroupID = partGroup
	}
	return parts
}

func drillPlanCommand() *cobra.Command {
	defaults := drill.Defaults()
	plan := drill.DefaultFleetPlan().Plan
	command := &cobra.Command{
		Use: "plan DIR", Short: "Write the directory that every machine needs a copy of", Args: cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, args []string) error {
			return drill.WritePlan(args[0], defaults.Shape, plan)
		},
	}
	flags := command.Flags()
	machinesFlags(flags, &plan)
	flags.StringSliceVar(&plan.Loaders, "loaders", nil, "other `hosts` that run the load and the check (default: each machine its own)")
	shapeFlags(flags, &defaults.Shape)
	workloadFlags(flags, &plan.Workload)
	ttlFlag(flags, &defaults.Shape, &plan.Workload)
	return command
}

func machinesFlags(flags *pflag.FlagSet, plan *drill.Plan) {
	flags.Func("region", "the `hosts` of one region, separated by commas; repeat it for each region", func(hosts string) error {
		plan.Machines = append(plan.Machines, strings.Split(hosts, ","))
		return nil
	})
	flags.IntVar(&plan.Port, "port", plan.Port, "the first port on each machine; each of its sites takes three more")
}

// machineCommand makes a command run as one machine of the plan that its argument names.
func machineCommand(command *cobra.Command, run func(context.Context, drill.Machine) error) *cobra.Command {
	var machine drill.Machine
	command.Flags().StringVar(&machine.Host, "machine", "", "this machine's `host`, as the plan has it")
	command.Flags().StringVar(&machine.Dir, "dir", "", "this machine's `directory` for data, logs and its history")
	requireFlags(command, "machine", "dir")
	command.Args = cobra.ExactArgs(1)
	command.RunE = func(command *cobra.Command, args []string) (err error) {
		if machine.Plan, err = drill.ReadPlan(args[0]); err == nil {
			err = machine.Validate()
		}
		if err != nil {
			return codedError{exitUsage, err}
		}
		machine.Progress = progressTo(command)
		return run(command.Context(), machine)
	}
	return command
}

func drillNodesCommand() *cobra.Command {
	return machineCommand(&cobra.Command{Use: "nodes PLAN", Short: "Run this machine's nodes until interrupted"},
		func(ctx context.Context, machine drill.Machine) error { return machine.RunNodes(ctx) })
}

// trafficFlags adds the times of the traffic, in seconds since 1970.
func trafficFlags(command *cobra.Command) (start, stop *float64) {
	start = command.Flags().Float64("start", 0, "when the traffic starts, in `seconds` since 1970; the set-up must be done by then")
	stop = command.Flags().Float64("stop", 0, "when the traffic stops, in `seconds` since 1970; faults must be over by then")
	return start, stop
}

func drillLoadCommand() *cobra.Command {
	command := &cobra.Command{Use: "load PLAN", Short: "Run the controllers of this machine's sites, and record their history"}
	start, stop := trafficFlags(command)
	flags := command.Flags()
	settle := flags.Duration("settle", 16*time.Second, "the time from --stop until records are read back")
	readBack := flags.Duration("read-back", 30*time.Second, "the time that all machines have for reading back")
	ask := flags.Bool("ask", false, "print start, stop, read-back and end when ready for each, and read its time from standard input")
	stepLimit := flags.Duration("step-limit", 0, "give up the set-up, or any other step, after so long (default: a minute, and 0.2 ms for each record; more for the set-up of large values)")
	clockAhead := flags.Duration("clock-ahead", 0, "how far this machine's clock is ahead of the one that gives the drill's times")
	command.MarkFlagsRequiredTogether("start", "stop")
	command.MarkFlagsOneRequired("start", "ask")
	for _, fixed := range []string{"start", "settle", "read-back"} {
		command.MarkFlagsMutuallyExclusive("ask", fixed)
	}
	return machineCommand(command, func(ctx context.Context, machine drill.Machine) error {
		history.Shift(-*clockAhead)
		switch {
		case *stepLimit < 0:
			return usagef("--step-limit cannot be negative")
		case *ask:
			return machine.RunLoad(ctx, drill.AskTimes(command.InOrStdin(), command.OutOrStdout()), *stepLimit)
		case time.Until(drill.UnixTime(*start)) <= 0 || *stop <= *start:
			return usagef("--start must be in the future, and --stop after it")
		}
		stopped := drill.UnixTime(*stop)
		times := map[load.Moment]time.Time{
			load.MomentStart: drill.UnixTime(*start), load.MomentStop: stopped,
			load.MomentReadBack: stopped.Add(*settle), load.MomentEnd: stopped.Add(*settle + *readBack),
		}
		return machine.RunLoad(ctx, func(_ context.Context, moment load.Moment) (time.Time, error) { return times[moment], nil }, *stepLimit)
	})
}

func drillCheckCommand() *cobra.Command {
	command := &cobra.Command{Use: "check PLAN", Short: "With all other machines at once, check a share of the history and print it as JSON"}
	start, stop := trafficFlags(command)
	requireFlags(command, "start", "stop")
	flags := command.Flags()
	warmup := flags.Duration("warmup", 2*time.Second, "how much of the traffic is not measured")
	at := flags.Float64("fault-at", 0, "when the fault began, in `seconds` since 1970")
	healed := flags.Float64("healed-at", 0, "when the fault was over, in `seconds` since 1970")
	silenced := flags.StringSlice("silenced", nil, "`regions`, machines or sites whose records had to move")
	excused := flags.StringSlice("excused", nil, "`regions`, machines or sites, or all, whose controllers were allowed to lose leases")
	clockError := flags.Duration("clock-error", 50*time.Millisecond, "the most that any two machines' clocks differed")
	among := flags.StringSlice("among", nil, "the only `hosts` that check; each other machine's histories must be in DIR/from/HOST on one of them")
	timeout := flags.Duration("timeout", 5*time.Minute, "how long to wait for the other machines")
	command.MarkFlagsRequiredTogether("fault-at", "healed-at")
	return machineCommand(command, func(ctx context.Context, machine drill.Machine) error {
		run := check.Run{Start: history.At(drill.UnixTime(*start).Add(*warmup)), Stop: history.At(drill.UnixTime(*stop)), ClockError: *clockError}
		fault := check.Fault{Name: "fault", At: history.At(drill.UnixTime(*at)), Healed: history.At(drill.UnixTime(*healed))}
		var silencedErr, excusedErr error
		fault.Silenced, silencedErr = machine.Controllers(*silenced)
		fault.Excused, excusedErr = machine.Controllers(*excused)
		switch err := errors.Join(silencedErr, excusedErr); {
		case err != nil:
			return codedError{exitUsage, err}
		case run.Start >= run.Stop || *clockError < 0:
			return usagef("the traffic must outlast --warmup, and --clock-error cannot be negative")
		case *at == 0 && len(fault.Silenced)+len(fault.Excused) == 0:
		case fault.At < run.Start || fault.Healed < fault.At:
			return usagef("--fault-at must follow the warm-up, and --healed-at the fault")
		default:
			run.Faults = append(run.Faults, fault)
		}
		ctx, cancel := context.WithTimeoutCause(ctx, *timeout, fmt.Errorf("not every machine took part within %v", *timeout))
		defer cancel()
		share, err := machine.Check(ctx, run, *among)
		if err != nil {
			return err
		}
		return json.NewEncoder(command.OutOrStdout()).Encode(share)
	})
}

func drillMergeCommand() *cobra.Command {
	var output drillOutput
	command := &cobra.Command{
		Use: "merge PLAN SHARE...", Short: "Give the verdict from what check printed on each machine", Args: cobra.MinimumNArgs(2),
		RunE: func(command *cobra.Command, args []string) error {
			plan, err := drill.ReadPlan(args[0])
			if err != nil {
				return codedError{exitUsage, err}
			}
			result, err := plan.Merge(args[1:])
			if err != nil {
				return err
			}
			return output.write(command, result)
		},
	}
	output.flags(command.Flags())
	return command
}
