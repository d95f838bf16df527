// Package cli is the command line: one file for each command or family of commands.
package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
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
	root.SetArgs(args)

	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	err := root.ExecuteContext(ctx)
	if err == nil {
		return 0
	}
	fmt.Fprintln(os.Stderr, "kestrel:", err)
	var coded codedError
	switch {
	case errors.As(err, &coded):
		return coded.code
	case !parsed:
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
