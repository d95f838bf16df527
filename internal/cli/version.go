package cli

import (
	"fmt"
	"runtime"

	"github.com/spf13/cobra"

	"example.com/kestrel/internal/shared/release"
)

func init() { commands = append(commands, versionCommand) }

func version() string {
	return fmt.Sprintf("%s %s %s/%s", release.Name(), runtime.Version(), runtime.GOOS, runtime.GOARCH)
}

func versionCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "version",
		Short: "Print the version",
		Args:  cobra.NoArgs,
		Run: func(command *cobra.Command, _ []string) {
			fmt.Fprintln(command.OutOrStdout(), "kestrel", version())
		},
	}
}
