package cli

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"example.com/kestrel/client"
)

func locateCommand() *cobra.Command {
	var explain bool
	command := &cobra.Command{Use: "locate KEY", Short: "Name the cell and the sites that store a key", Args: cobra.ExactArgs(1)}
	command.Flags().BoolVar(&explain, "explain", false, "give the way of a write from the record's owner, and what each step takes")
	return clientCommand(command, func(ctx context.Context, c *connection, args []string) error {
		if explain {
			e, err := c.Explain(ctx, args[0])
			if err != nil {
				return err
			}
			fields, text := describeExplanation(e)
			return c.print(fields, "%s", text)
		}
		at, err := c.Locate(ctx, args[0])
		if err != nil {
			return err
		}
		fields, line := describeLocation(at)
		return c.print(fields, "%s", line)
	})
}

func describeLocation(at client.Location) (fields map[string]any, line string) {
	fields = map[string]any{"cell": at.Cell, "leader": at.Leader, "voters": at.Voters}
	line = fmt.Sprintf("cell=%s leader=%s voters=%s", at.Cell, at.Leader, strings.Join(at.Voters, ","))
	if at.Realm != "" {
		fields["realm"], line = at.Realm, line+" realm="+at.Realm
	}
	return fields, line
}

func describeExplanation(e client.Explanation) (fields map[string]any, text string) {
	ms := func(d time.Duration) float64 { return float64(d.Microseconds()) / 1000 }
	fields, text = describeLocation(e.Location)
	whose := "by " + e.Owner
	if e.Owner == "" {
		whose = "from " + e.From + " (the record has no owner)"
	}
	text += fmt.Sprintf("\nA write %s takes about %.0f ms. With this cell's voters it could take %.0f ms.", whose, ms(e.Write), ms(e.Best))
	var steps []map[string]any
	for _, step := range e.Steps {
		steps = append(steps, map[string]any{"name": step.Name, "ms": ms(step.Took), "measured": step.Measured, "detail": step.Detail})
		if text += fmt.Sprintf("\n%7.1f ms  %s", ms(step.Took), step.Detail); !step.Measured {
			text += " (not measured)"
		}
	}
	for _, finding := range e.Findings {
		text += "\n! " + finding
	}
	fields["explanation"] = map[string]any{
		"owner": e.Owner, "from": e.From, "steps": steps, "write_ms": ms(e.Write), "best_ms": ms(e.Best), "findings": append([]string{}, e.Findings...),
	}
	return fields, text
}
