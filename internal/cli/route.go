package cli

import (
	"bufio"
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"example.com/kestrel/client"
)

func init() { commands = append(commands, routeCommand) }

func routeCommand() *cobra.Command {
	return clientCommand(&cobra.Command{
		Use:   "route PREFIX",
		Short: "Name the owner and address of each key on standard input, from memory",
		Long: "Loads the owners of all the records under a prefix, follows their changes, and answers each line of input with one of output.\n" +
			"A key that is on its way to an heir is answered once it has one. For a single key, use get.",
		Example: "  echo subscribers.08/42 | kestrel route subscribers.",
		Args:    cobra.ExactArgs(1),
	}, func(ctx context.Context, c *connection, args []string) error {
		router, err := c.Router(args[0])
		if err != nil {
			return err
		}
		defer router.Close()
		loading, cancel := context.WithTimeout(ctx, c.timeout)
		defer cancel()
		// A router that is only behind still answers, and says so.
		if router.Wait(loading) != nil && router.Err() != nil {
			return router.Err()
		}
		ended := make(chan error, 1)
		go func() { ended <- c.routeLines(ctx, router) }()
		select {
		case err = <-ended:
		case <-ctx.Done():
		}
		return err
	})
}

// routeLines goes on past keys that it cannot answer, and returns the first such error.
func (c *connection) routeLines(ctx context.Context, router *client.Router) (first error) {
	lines := bufio.NewScanner(c.command.InOrStdin())
	for lines.Scan() {
		key := lines.Text()
		route, err := router.Owner(ctx, key)
		object := map[string]any{"key": key, "owner": route.Owner, "owner_address": route.Address, "fence": route.Fence, "behind": route.Behind}
		line := fmt.Sprintf("%s owner=%s address=%s fence=%d behind=%t", key, route.Owner, route.Address, route.Fence, route.Behind)
		if err != nil {
			object, line = map[string]any{"key": key, "error": err.Error()}, fmt.Sprintf("%q error=%q", key, err)
		}
		if first == nil {
			first = err
		}
		if err := c.print(object, "%s", line); err != nil {
			return err
		}
	}
	if errors.Is(lines.Err(), bufio.ErrTooLong) {
		return usagef("a line of the input is too long for a key")
	}
	return errors.Join(first, lines.Err())
}
