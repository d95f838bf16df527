package cli

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/control/quota"
	"example.com/kestrel/internal/shared/quantity"
)

func quotaCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "quota PREFIX",
		Short: "Limit the records and bytes that each home may have under a prefix",
		Long:  "Limit the records and bytes that each home may have under a prefix. This replaces both of its earlier limits. 'kestrel status' lists the quotas and their use.",
		Example: `  kestrel admin quota '*/billing/' --records 10000 --bytes 64MiB
  kestrel admin quota '*/billing/' --remove`,
		Args: cobra.ExactArgs(1),
	}
	flags := command.Flags()
	records := flags.Uint64("records", 0, "the most records in each home (default no limit)")
	bytes := flags.String("bytes", "", "the greatest `size` of their keys and values in each home, such as 64MiB (default no limit)")
	remove := flags.Bool("remove", false, "remove the prefix's quota")
	return changeCommand(command, func(ctx context.Context, c change, args []string) error {
		if err := checkPrefixes(args[0]); err != nil && !*remove {
			return err
		}
		wanted := &kestrelv1.Quota{Prefix: args[0]}
		if flags.Changed("records") {
			wanted.Records = records
		}
		if flags.Changed("bytes") {
			size, err := quantity.ParseBytes(*bytes)
			if err != nil {
				return usagef("--bytes: %w", err)
			}
			wanted.Bytes = new(uint64(size))
		}
		if *remove == quota.Limits(wanted) {
			return usagef("give --records, --bytes or both, or else --remove")
		}
		request := &kestrelv1.SetQuotaRequest{Quota: wanted}
		return c.begin(ctx, "", &request.Watch, func(ctx context.Context) (*kestrelv1.Progress, error) { return c.admin.SetQuota(ctx, request) })
	})
}

func writeQuotas(table io.Writer, quotas []*kestrelv1.QuotaStatus) {
	if len(quotas) > 0 {
		fmt.Fprintln(table, "\nQUOTA\tRECORDS A HOME\tBYTES A HOME\tRECORDS IN ALL\tBYTES IN ALL\tFULLEST HOME\tFULL HOMES")
	}
	for _, q := range quotas {
		limit := q.Quota
		fmt.Fprintf(table, "%s\t%s\t%s\t%d\t%s\t%s\t%d\n", limit.Prefix,
			orDash(limit.GetRecords(), limit.Records != nil), orDash(quantity.FormatBytes(float64(limit.GetBytes())), limit.Bytes != nil),
			q.Records, quantity.FormatBytes(float64(q.Bytes)),
			orDash(fmt.Sprintf("%s, %.0f%%", q.FullestHome, 100*q.Fullest), q.FullestHome != ""), q.FullHomes)
	}
}
