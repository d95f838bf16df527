// Package cli is the command line: one file for each command or family of commands.
package cli

import (
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// The exit codes that scripts rely on.
const (
	exitError    = 1
	exitUsage    = 2
	exitFenced   = 3
	exitRefused  = 4
	exitUnknown  = 5
	exitNotFound = 6
)

// codedError is an error that chooses the process's exit code.
type codedError struct {
	code int
	error
}

func (e codedError) Unwrap() error { return e.error }

// commands holds a constructor for each top-level command; each file adds its own.
var commands []func() *cobra.Command

// Main runs the command that args name and returns its exit code.
func Main(args []string) int {
	root := &cobra.Command{
		Use:           "kestrel",
		Short:         "Fenced record ownership and host search for edge fleets",
		Version:       version(),
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	for _, command := range commands {
		root.AddCommand(command())
	}
	root.InitDefaultCompletionCmd()
	refuseUnknownSubcommands(root)
	// Cobra reports a wrong command, flag or argument count before this hook runs.
	parsed := false
	root.PersistentPreRunE = func(command *cobra.Command, _ []string) error {
		err := errors.Join(command.ValidateRequiredFlags(), command.ValidateFlagGroups())
		parsed = err == nil
		return err
	}
	root.SetFlagErrorFunc(explainFlagError)
	root.SetArgs(args)

	ctx, stop := untilSignal()
	defer stop()
	command, err := root.ExecuteContextC(ctx)
	defer flushOutput(command)
	if err == nil {
		return 0
	}
	fmt.Fprintln(command.ErrOrStderr(), "kestrel:", err)
	var coded codedError
	switch {
	case errors.As(err, &coded):
		return coded.code
	case !parsed:
		fmt.Fprintf(command.ErrOrStderr(), "Usage: %s\nSee '%s --help'.\n", command.UseLine(), command.CommandPath())
		return exitUsage
	}
	return exitError
}

// refuseUnknownSubcommands keeps cobra from answering a mistyped subcommand with help and success.
func refuseUnknownSubcommands(parent *cobra.Command) {
	for _, family := range parent.Commands() {
		if !family.Runnable() {
			family.Args = cobra.NoArgs
			family.RunE = func(command *cobra.Command, _ []string) error { return command.Help() }
		}
		refuseUnknownSubcommands(family)
	}
}

func requireFlags(command *cobra.Command, flags ...string) {
	for _, flag := range flags {
		cobra.CheckErr(command.MarkFlagRequired(flag))
	}
}

// flagForms says what a flag takes, by its type.
var flagForms = map[string]string{
	"int":      "a whole number",
	"uint":     "a whole number of 0 or more",
	"time":     "a time such as 2027-01-10T04:40:00Z",
	"float":    "a number",
	"duration": "a time such as 500ms, 10s or 24h",
}

// explainFlagError replaces the messages of Go's parsers.
func explainFlagError(_ *cobra.Command, err error) error {
	if invalid, is := errors.AsType[*pflag.InvalidValueError](err); is {
		flag := invalid.GetFlag()
		if form := flagForms[strings.TrimRight(flag.Value.Type(), "0123456789")]; form != "" {
			return fmt.Errorf("--%s takes %s, not %q", flag.Name, form, invalid.GetValue())
		}
	}
	if unknown, is := errors.AsType[*pflag.NotExistError](err); is && unknown.GetSpecifiedShortnames() != "" {
		return fmt.Errorf("%w (an argument that starts with a dash goes after --, and the flags before it)", err)
	}
	return err
}
