package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/client"
	"example.com/kestrel/internal/config/topology"
	"example.com/kestrel/internal/shared/limits"
)

func init() { commands = append(commands, keyCommand) }

func addSpaceCommand() *cobra.Command {
	return homeCommand(&cobra.Command{
		Use:   "add-space SPACE [REGION]",
		Short: "Create a key space, in which any site finds a record by its ID",
		Args:  cobra.RangeArgs(1, 2),
	}, &kestrelv1.AddHomeRequest{Space: true})
}

func keyCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "key SPACE ID",
		Short: "Print the key of an ID in a key space",
		Args:  cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, args []string) error {
			if err := topology.CheckName(args[0]); err != nil {
				return usagef("key space: %v", err)
			}
			key := client.Space(args[0]).Key(args[1])
			if _, err := limits.Home(key); err != nil {
				return usagef("%v", err)
			}
			_, err := fmt.Fprintln(command.OutOrStdout(), key)
			return err
		},
	}
}
