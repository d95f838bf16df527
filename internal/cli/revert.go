package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"example.com/kestrel/internal/control/backupfile"
	"example.com/kestrel/internal/control/overview"
	"example.com/kestrel/internal/control/revert"
)

func init() { commands = append(commands, revertCommand) }

type revertOptions struct {
	otherCluster bool
	from         string
	to           timeFlag
	dryRun       bool
	rate         int
}

// timeFlag is a moment in RFC 3339.
type timeFlag struct{ time.Time }

func (t *timeFlag) Type() string { return "time" }

func (t *timeFlag) String() string {
	if t.IsZero() {
		return ""
	}
	return backupfile.FormatTime(t.Time)
}

func (t *timeFlag) Set(text string) (err error) {
	if t.Time, err = time.Parse(time.RFC3339, text); err == nil && t.Unix() <= 0 {
		return errors.New("too early")
	}
	return err
}

func revertCommand() *cobra.Command {
	options := &revertOptions{}
	command := clientCommand(&cobra.Command{
		Use:   "revert PREFIX --from FILE --to TIME",
		Short: "Put the records under a prefix back as they were, while the cluster serves",
		Long: `Put the records under a prefix back as they were, while the cluster serves.

Each record that differs is recalled from its owner, and returns to it with the old value. Records that
have been created since are deleted, and deleted ones are made again. Stop whatever does the damage first.

The exit code is 3 if some records were left, 4 if some homes were, and 5 if the command was stopped.
Run it again to go on.`,
		Args: cobra.ExactArgs(1),
	}, func(ctx context.Context, c *connection, args []string) error { return c.revert(ctx, args[0], options) })
	flags := command.Flags()
	flags.StringVar(&options.from, "from", "", "the backup's `file` (required)")
	flags.Var(&options.to, "to", "the moment, such as 2027-01-10T04:40:00Z; leave it out for a backup that was not followed")
	flags.BoolVar(&options.dryRun, "dry-run", false, "only list what would change")
	flags.BoolVar(&options.otherCluster, "other-cluster", false, "accept a backup of another cluster with this name, such as the one that this was restored from")
	flags.IntVar(&options.rate, "rate", revert.DefaultRate, "change at most so many `records` in a second")
	requireFlags(command, "from")
	return command
}

// openMoment opens a backup as it was at a moment. Only one that was not followed has a moment of its own.
func openMoment(path string, moment backupfile.Moment) (*backupfile.File, error) {
	base, err := openBackup(path)
	if err != nil || !base.Summary.WithChanges && moment.At.IsZero() {
		return base, err
	}
	defer base.Close()
	switch {
	case !base.Summary.WithChanges:
		return nil, usagef("%s was not taken with --follow, so it has only its own moment, %s: name no time", path, base.Summary.TakenAt)
	case moment.At.IsZero():
		return nil, usagef("%s has been followed: name the moment with --to", path)
	}
	file, err := base.MergeUntil(path+backupfile.ChangesSuffix, moment)
	if err != nil {
		return nil, usagef("%w", err)
	}
	// Each home's edition tells the moments of one backup apart.
	file.Source = base.Source
	return file, nil
}

func (c *connection) revert(ctx context.Context, prefix string, options *revertOptions) error {
	if err := checkPrefixes(prefix); err != nil {
		return err
	}
	if options.rate < 1 {
		return usagef("--rate must be at least 1")
	}
	history := revert.NewHistory()
	past, err := openMoment(options.from, backupfile.Moment{At: options.to.Time, Prefix: prefix, Visit: history.Note})
	if err != nil {
		return err
	}
	defer past.Close()
	c.command.PrintErrln("comparing the records with those of", past.Summary.TakenAt)
	plan, err := revert.NewPlan(ctx, revert.Request{
		Client: c.Client, Prefix: prefix, Past: past, History: history, OtherCluster: options.otherCluster, Timeout: c.timeout,
	})
	if err != nil {
		return err
	}
	defer plan.Close()
	c.command.PrintErr(warningLines(slices.Concat(past.Summary.Warnings, plan.Warnings)))
	counts := plan.Counts()
	if options.dryRun {
		err = c.printChanges(plan)
	} else {
		counts = c.runRevert(ctx, plan, options.rate)
	}
	return errors.Join(err, c.reportRevert(ctx, plan, counts, options.dryRun))
}

func (c *connection) printChanges(plan *revert.Plan) error {
	for change := range plan.Changes() {
		line := fmt.Sprintf("%s %s", change.Action, change.Key)
		if change.Owner != "" {
			line += " owner=" + change.Owner
		}
		object := struct {
			Event string `json:"event"`
			revert.Change
		}{"planned", change}
		if err := c.print(object, "%s", line); err != nil {
			return err
		}
	}
	return nil
}

func (c *connection) runRevert(ctx context.Context, plan *revert.Plan, rate int) revert.Counts {
	total := plan.Counts().Total()
	progress := func(done revert.Counts) {
		object := map[string]any{"event": "progress", "reverted": done.Total(), "planned": total}
		_ = c.print(object, "reverted %d of %s", done.Total(), overview.Count(total, "record")) // The revert matters more than its report.
	}
	if total > 0 {
		progress(revert.Counts{})
	}
	return plan.Run(ctx, rate, progress)
}

// reportRevert names what was left, sums up, and chooses the exit code.
func (c *connection) reportRevert(ctx context.Context, plan *revert.Plan, counts revert.Counts, dryRun bool) error {
	summary := struct {
		Event  string `json:"event"`
		To     string `json:"to"`
		DryRun bool   `json:"dry_run"`
		revert.Counts
		LeftRecords int `json:"left_records"`
		LeftHomes   int `json:"left_homes"`
	}{Event: "summary", To: plan.Past.Summary.TakenAt, DryRun: dryRun, Counts: counts}
	for _, left := range plan.Left() {
		name := left.Key
		if name == "" {
			name = "home " + left.Home
			summary.LeftHomes++
		} else {
			summary.LeftRecords++
		}
		object := struct {
			Event string `json:"event"`
			revert.Left
		}{"left", left}
		if err := c.print(object, "left %s: %s", name, left.Detail); err != nil {
			return err
		}
	}
	verb := "reverted"
	if dryRun {
		verb = "would revert"
	}
	err := c.print(summary, "%s %s to %s: %d rewritten, %d recreated, %d deleted",
		verb, overview.Count(counts.Total(), "record"), summary.To, counts.Rewritten, counts.Recreated, counts.Deleted)
	switch {
	case ctx.Err() != nil:
		return codedError{exitUnknown, errors.New("stopped: run the command again to go on")}
	case summary.LeftHomes > 0:
		return codedError{exitRefused, fmt.Errorf("left %s and %s", overview.Count(summary.LeftHomes, "home"), overview.Count(summary.LeftRecords, "other record"))}
	case summary.LeftRecords > 0:
		return codedError{exitFenced, fmt.Errorf("left %s", overview.Count(summary.LeftRecords, "record"))}
	}
	return err
}
