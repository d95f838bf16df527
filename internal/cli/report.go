package cli

import (
	"context"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/shared/quantity"
	"example.com/kestrel/internal/shared/reservation"
	"example.com/kestrel/internal/shared/table"
)

func init() { commands = append(commands, reportCommand) }

func reportCommand() *cobra.Command {
	var labels []string
	var forget, allSites bool
	command := clientCommand(&cobra.Command{
		Use:   "report HOST [NAME=VALUE...]",
		Short: "Send one report of a host to a site",
		Long: "Send one report of a host to the site of --addr. A value that reads as a number, with or without\n" +
			"a unit, is an attribute; any other is a label, as are 1b and IDs of 20 digits or more. The report is gone\n" +
			"after five seconds: to keep a host searchable, run kestrel agent on it.",
		Example: "  kestrel report web-7 cpu=12 ram_free=8GiB arch=arm64 --label version=1.10",
		Args: func(command *cobra.Command, args []string) error {
			if forget {
				return cobra.NoArgs(command, args)
			}
			if allSites {
				return usagef("--all-sites goes with --forget-silent")
			}
			return cobra.MinimumNArgs(1)(command, args)
		},
	}, func(ctx context.Context, c *connection, args []string) error {
		if allSites {
			return c.forgetSilentEverywhere(ctx)
		}
		if forget {
			if err := c.ForgetSilent(ctx); err != nil {
				return err
			}
			return c.print(map[string]bool{"forgotten": true}, "the site no longer waits for its silent hosts")
		}
		report, err := parseReport(args[0], args[1:], labels)
		if err != nil {
			return err
		}
		report.Last = true
		if err := c.Report(ctx, report); err != nil {
			return err
		}
		return c.print(map[string]string{"reported": report.ID}, "reported %s", report.ID)
	})
	labelFlag(command, &labels)
	command.Flags().BoolVar(&forget, "forget-silent", false, "in place of a report, declare the site's silent hosts gone, so that they flag no more answers")
	command.Flags().BoolVar(&allSites, "all-sites", false, "with --forget-silent, do so at every site, as after a restore")
	return command
}

func labelFlag(command *cobra.Command, labels *[]string) {
	command.Flags().StringArrayVar(labels, "label", nil, "`NAME=TEXT`, a label even if the text reads as a number; may be repeated")
}

// parseReport reads NAME=VALUE pairs. Those in labels are labels whatever their values.
func parseReport(id string, pairs, labels []string) (client.HostReport, error) {
	report := client.HostReport{ID: id, Attrs: map[string]float64{}, Labels: map[string]string{}}
	given := map[string]bool{}
	for i, pair := range append(pairs[:len(pairs):len(pairs)], labels...) {
		name, text, ok := strings.Cut(pair, "=")
		if !ok {
			return report, usagef("%q is not NAME=VALUE", pair)
		}
		if given[name] {
			return report, usagef("%q is given twice", name)
		}
		given[name] = true
		if i >= len(pairs) {
			report.Labels[name] = text
			continue
		}
		number, isNumber, err := parseValue(name, text)
		if err != nil {
			return report, usagef("%s: %w; for text, use --label, or quotes in a file", name, err)
		}
		if isNumber {
			report.Attrs[name] = number.Value
			switch number.Unit {
			case quantity.Percent:
				report.Percentages = append(report.Percentages, name)
			case quantity.Bytes:
				report.Sizes = append(report.Sizes, name)
			case quantity.Plain:
			}
		} else {
			report.Labels[name] = text
		}
	}
	if _, err := table.NewRow(id, report.Attrs, report.Labels); err != nil {
		return report, usagef("%w", err)
	}
	return report, nil
}

// parseValue reads a value as what its name calls for, or else as what it looks like.
func parseValue(name, text string) (_ quantity.Quantity, isNumber bool, _ error) {
	if name == reservation.HomeLabel {
		return quantity.Quantity{}, false, nil
	}
	isSize := quantity.UnitOf(name) == quantity.Bytes
	switch number, isNumber := quantity.Parse(text); {
	case isNumber && (isSize || strings.HasSuffix(name, reservation.CapacitySuffix)):
		return number, true, nil
	case isSize && strings.IndexAny(text, "0123456789") == 0:
		return number, false, fmt.Errorf("%q is not a number such as 32, 4GB or 128GiB", text)
	}
	return quantity.ParseValue(text)
}
