package cli

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"example.com/kestrel/client"
)

func init() { commands = append(commands, revokeCommand, drainCommand) }

func revokeCommand() *cobra.Command {
	command := &cobra.Command{Use: "revoke KEY", Short: "Ask a record's owner to give it up", Args: cobra.ExactArgs(1)}
	force := command.Flags().Bool("force", false, "end the lease now, without waiting for its owner")
	return clientCommand(command, func(ctx context.Context, c *connection, args []string) error {
		if err := c.Revoke(ctx, args[0], *force); err != nil {
			return err
		}
		done := "recalled"
		if *force {
			done = "revoked"
		}
		return c.print(map[string]any{done: args[0]}, "%s %s", done, args[0])
	})
}

func drainCommand() *cobra.Command {
	var which client.Controllers
	command := &cobra.Command{
		Use:   "drain {--controller NAME[@SITE] | --site SITE}",
		Short: "Move the records of a controller or a site's controllers to their pools",
		Long: "Makes the controllers inherit nothing and give up their records gradually, as far as others\n" +
			"can take them. It waits until none remain, or until --timeout passes without progress.",
		Args: cobra.NoArgs,
	}
	command.Flags().StringVar(&which.Name, "controller", "", "the controller to drain")
	command.Flags().StringVar(&which.Site, "site", "", "the site whose controllers to drain")
	undo := command.Flags().Bool("undo", false, "stop draining, and let them inherit records again")
	command.MarkFlagsOneRequired("controller", "site")
	command.MarkFlagsMutuallyExclusive("controller", "site")
	return clientCommand(command, func(ctx context.Context, c *connection, _ []string) error {
		call, done := c.Drain, "drained"
		if *undo {
			call, done = c.Undrain, "undrained"
		}
		if which.Name != "" && !*undo && holdsNothing(ctx, c, which.Name) {
			fmt.Fprintf(command.ErrOrStderr(), "kestrel: %q holds no record: is that its name?\n", which.Name)
		}
		if err := call(ctx, which); err != nil {
			return err
		}
		return c.print(map[string]any{done: which.Name + which.Site}, "%s %s", done, which.Name+which.Site)
	})
}

// holdsNothing is false if the cells do not say so at once. A mistyped name would pass for a finished drain.
func holdsNothing(ctx context.Context, c *connection, controller string) bool {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	for record, err := range c.List(ctx, client.Filter{Owner: controller}) {
		if err != nil || record.Owner != "" {
			return false
		}
	}
	return true
}
