package cli

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"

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
	for lines := bufio.NewReader(c.command.InOrStdin()); ; {
		key, err := readLineStart(lines)
		if errors.Is(err, io.EOF) {
			return first
		} else if err != nil {
			return errors.Join(first, err)
		}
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
}

// readLineStart reads a line of any length, and returns as much as the reader's buffer holds, which is more than any key.
func readLineStart(lines *bufio.Reader) (string, error) {
	read, more, err := lines.ReadLine()
	start := string(read)
	for rest := err; more && rest == nil; {
		_, more, rest = lines.ReadLine()
	}
	return start, err
}
