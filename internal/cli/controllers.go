package cli

import (
	"context"
	"fmt"
	"io"
	"slices"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"example.com/kestrel/api/kestrelv1"
)

func init() { commands = append(commands, controllersCommand) }

func controllersCommand() *cobra.Command {
	var pool string
	command := clientCommand(&cobra.Command{
		Use:   "controllers",
		Short: "List the controllers that hold records or stand by, their pools and their spare capacity",
		Args:  cobra.NoArgs,
	}, func(ctx context.Context, c *connection, _ []string) error {
		ctx, cancel := context.WithTimeout(ctx, c.timeout)
		defer cancel()
		response, err := kestrelv1.NewAdminClient(c.Conn()).Controllers(ctx, &kestrelv1.ControllersRequest{})
		if err != nil {
			return err
		}
		if pool != "" {
			response.Controllers = slices.DeleteFunc(response.Controllers, func(k *kestrelv1.ControllerStatus) bool { return k.Pool != pool })
			response.Pools = slices.DeleteFunc(response.Pools, func(p *kestrelv1.PoolStatus) bool { return p.Name != pool })
		}
		if !c.json {
			writeControllers(c.command.OutOrStdout(), response)
			return incomplete(response.Missing)
		}
		for _, controller := range response.Controllers {
			if err := c.printMessage(controller, ""); err != nil {
				return err
			}
		}
		return incomplete(response.Missing)
	})
	command.Flags().StringVar(&pool, "pool", "", "list only this pool")
	return command
}

func writeControllers(out io.Writer, response *kestrelv1.ControllersResponse) {
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	defer table.Flush()
	fmt.Fprintln(table, "CONTROLLER\tSITE\tPOOL\tHELD\tCAPACITY\tSPARE")
	for _, k := range response.Controllers {
		spare := fmt.Sprint(k.Spare)
		if k.Draining {
			spare = "draining"
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%d\t%d\t%s\n", k.Name, k.Site, orDash(k.Pool, k.Pool != ""), k.Held, k.Capacity, spare)
	}
	writePools(table, response.Pools)
}

func writePools(table io.Writer, pools []*kestrelv1.PoolStatus) {
	if len(pools) > 0 {
		fmt.Fprintln(table, "\nPOOL\tCONTROLLERS\tRECORDS\tWAITING\tSPARE")
	}
	for _, pool := range pools {
		fmt.Fprintf(table, "%s\t%d\t%d\t%d\t%.0f\n", pool.Name, pool.Controllers, pool.Records, pool.Waiting, pool.Spare)
	}
	header := "\nUNEVEN POOL\tREGION\tTO MOVE\tFULLEST\tEMPTIEST\n"
	for _, pool := range pools {
		for _, shares := range pool.Shares {
			if shares.Excess > 0 {
				fmt.Fprintf(table, "%s%s\t%s\t%d\t%s\t%s\n", header, pool.Name, shares.Region, shares.Excess, againstShare(shares.Extremes[0]), againstShare(shares.Extremes[len(shares.Extremes)-1]))
				header = ""
			}
		}
	}
}

func againstShare(k *kestrelv1.ControllerStatus) string {
	return fmt.Sprintf("%s@%s has %d for a share of %.0f", k.Name, k.Site, k.Held, k.Share)
}
