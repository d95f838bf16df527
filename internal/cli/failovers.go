package cli

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/control/overview"
)

func init() { commands = append(commands, failoversCommand) }

func failoversCommand() *cobra.Command {
	request := &kestrelv1.FailoversRequest{}
	command := clientCommand(&cobra.Command{
		Use:   "failovers",
		Short: "List what has failed over or moved by plan: why, to whom and how long it took",
		Args:  cobra.NoArgs,
	}, func(ctx context.Context, c *connection, _ []string) error {
		ctx, cancel := context.WithTimeout(ctx, c.timeout)
		defer cancel()
		response, err := kestrelv1.NewAdminClient(c.Conn()).Failovers(ctx, request)
		if err != nil {
			return err
		}
		for _, failover := range slices.Backward(response.Failovers) {
			if err := c.printMessage(failover, "%s  %s", failover.At, overview.Sentence(failover)); err != nil {
				return err
			}
		}
		if len(response.Failovers)+len(response.Missing) == 0 && !c.json {
			c.command.PrintErrln("Nothing has failed over or moved.")
		}
		return incomplete(response.Missing)
	})
	command.Flags().Uint32Var(&request.Limit, "limit", 0, "list only the latest so many failovers, and as many planned moves (default 1000)")
	command.Flags().BoolVar(&request.Each, "each", false, "list each controller of a dark region, not their sum")
	return command
}

// incomplete is the error for a list that lacks the part of some cells, or nil.
func incomplete(missing []string) error {
	if len(missing) == 0 {
		return nil
	}
	return codedError{exitRefused, fmt.Errorf("the list lacks the part of each cell that did not answer: %s", strings.Join(missing, ", "))}
}
