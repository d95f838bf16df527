package cli

import (
	"context"

	"github.com/spf13/cobra"

	"example.com/kestrel/client"
)

func init() { commands = append(commands, standbyCommand) }

func standbyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "standby [--pool POOL]",
		Short: "Hold the records that are inherited or handed over, until stopped",
		Args:  cobra.NoArgs,
	}
	controller := controllerFlags(command)
	command.Flags().IntVar(&controller.Capacity, "capacity", 1000, "how many of the pool's records to inherit")
	command.Flags().BoolVar(&controller.Failback, "failback", false, "take back the records that this name lost at this site")
	return clientCommand(command, func(ctx context.Context, c *connection, _ []string) error {
		if controller.Pool == "" && !command.Flags().Changed("capacity") {
			controller.Capacity = 0
		}
		spoolOutput(command)
		controller.Notify = func(event client.Event) { _ = c.printEvent(event.Kind, event.Lease) }
		session, err := c.Open(ctx, *controller)
		if err != nil {
			return unlessStopped(ctx, err)
		}
		// A cell without a majority must not keep this process from standing by with the others.
		for session.WaitStandby(ctx) != nil && ctx.Err() == nil {
			command.PrintErrln("kestrel: not yet standing by with every cell")
		}
		if ctx.Err() == nil {
			name := controller.Name + "@" + session.Site()
			_ = c.print(map[string]any{"event": "ready", "controller": name}, "ready as %s", name)
		}
		<-ctx.Done()
		return closeSession(session, closeTime(session))
	})
}
