package cli

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/shared/quantity"
)

func init() { commands = append(commands, searchCommand) }

func searchCommand() *cobra.Command {
	var q client.Query
	var maxPer string
	command := clientCommand(&cobra.Command{
		Use:   "search [QUERY]",
		Short: "Find hosts by their current attributes and labels",
		Long: "Find the hosts whose reports of the last five seconds match a query. An answer that may lack\n" +
			"some says so, and names the sites or regions; the command still exits 0.",
		Example: "  kestrel search 'cpu < 50% and ram_free > 4GiB' --limit 10\n" +
			"  kestrel search 'arch in (arm64, riscv64) and not exists draining' --order-by ram_free --descending\n" +
			"  kestrel search --order-by cpu --among-best 50 --limit 3 --max-per site=1\n" +
			"  kestrel search 'cpu < 50%' --group-by region --sum ram_free\n" +
			"  kestrel search '10 <= cpu < 30' --region r1 --count --explain",
		Args: cobra.MaximumNArgs(1),
	}, func(ctx context.Context, c *connection, args []string) error {
		q.Where = strings.Join(args, "")
		if c.command.Flags().Changed("max-per") {
			name, number, _ := strings.Cut(maxPer, "=")
			most, err := strconv.Atoi(number)
			if err != nil || most < 1 || name == "" {
				return fmt.Errorf("%w: --max-per is %q: give a name and a number from 1 up, such as site=1", client.ErrInvalid, maxPer)
			}
			q.Per, q.MaxPer = name, most
		}
		answer, err := c.Search(ctx, q)
		if err != nil {
			return err
		}
		warnings := c.command.ErrOrStderr()
		for _, name := range answer.UnknownNames {
			fmt.Fprintf(warnings, "kestrel: no host searched has reported %s: is it misspelt?\n", name)
		}
		if c.json {
			return c.print(searchObject(answer), "")
		}
		return printAnswer(c.command.OutOrStdout(), warnings, q, answer)
	})
	flags := command.Flags()
	flags.IntVar(&q.Limit, "limit", 0, "return at most so many hosts, from the node's own region if it has enough")
	flags.StringVar(&q.OrderBy, "order-by", "", "sort by this `attribute` instead of shuffling")
	flags.BoolVar(&q.Descending, "descending", false, "put the largest values first")
	flags.DurationVar(&q.MaxAge, "max-age", 5*time.Second, "the oldest report to accept")
	flags.StringSliceVar(&q.Sites, "site", nil, "search only these sites")
	flags.StringSliceVar(&q.Regions, "region", nil, "search only these regions")
	flags.BoolVar(&q.Count, "count", false, "print the number of hosts instead of the hosts")
	flags.BoolVar(&q.Explain, "explain", false, "also list the gossip groups that were pulled")
	flags.BoolVar(&q.TrustNearClocks, "trust-near-clocks", false, "ask no other region for the time; unsafe only if a whole region can freeze with its clocks")
	flags.StringVar(&maxPer, "max-per", "", "return at most N hosts for each site, region or value of a label, as `NAME=N`")
	flags.StringVar(&q.Near, "near", "", "put the hosts of this `site` first, then its region's, then other regions' by round trip")
	flags.IntVar(&q.AmongBest, "among-best", 0, "with --order-by and --limit, draw the hosts at random from so many of the best")
	flags.StringVar(&q.GroupBy, "group-by", "", "print totals for each site, region or value of a label, by its `name`")
	flags.StringSliceVar(&q.Sum, "sum", nil, "print the sums of these `attributes` instead of the hosts")
	return command
}

type hostObject struct {
	ID     string             `json:"id"`
	Site   string             `json:"site"`
	AgeMs  int64              `json:"age_ms"`
	Attrs  map[string]float64 `json:"attrs"`
	Labels map[string]string  `json:"labels"`
}

type gapObject struct {
	Region      string `json:"region,omitempty"`
	Site        string `json:"site,omitempty"`
	Reason      string `json:"reason"`
	SilentHost  string `json:"silent_host,omitempty"`
	SilentHosts int    `json:"silent_hosts,omitempty"`
}

type pullObject struct {
	Region   string `json:"region"`
	Group    string `json:"group"`
	Member   string `json:"member"`
	Scanned  int    `json:"scanned"`
	Returned int    `json:"returned"`
}

type censusObject struct {
	Expected         int `json:"expected"`
	Silent           int `json:"silent"`
	Unreachable      int `json:"unreachable"`
	UnreachableSites int `json:"unreachable_sites"`
}

type totalObject struct {
	Key   string             `json:"key"`
	Hosts int                `json:"hosts"`
	Sums  map[string]float64 `json:"sums"`
}

type answerObject struct {
	Hosts        []hostObject  `json:"hosts"`
	Count        int           `json:"count"`
	Incomplete   bool          `json:"incomplete"`
	Missing      []string      `json:"missing"`
	LimitReached bool          `json:"limit_reached"`
	Census       censusObject  `json:"census"`
	Totals       []totalObject `json:"totals,omitempty"`
	Gaps         []gapObject   `json:"gaps,omitempty"`
	Absent       []gapObject   `json:"absent,omitempty"`
	UnknownNames []string      `json:"unknown_names,omitempty"`
	Pulls        []pullObject  `json:"pulls,omitempty"`
}

func searchObject(answer *client.Answer) answerObject {
	object := answerObject{
		Hosts: []hostObject{}, Count: answer.Count, Incomplete: answer.Incomplete, Missing: []string{},
		LimitReached: answer.LimitReached, UnknownNames: answer.UnknownNames, Census: censusObject(answer.Census),
	}
	for _, total := range answer.Totals {
		object.Totals = append(object.Totals, totalObject(total))
	}
	for _, host := range answer.Hosts {
		object.Hosts = append(object.Hosts, hostObject{host.ID, host.Site, ageMs(host), host.Attrs(), host.Labels()})
	}
	for _, gap := range answer.Missing {
		object.Missing = append(object.Missing, gap.Name())
		object.Gaps = append(object.Gaps, gapObject(gap))
	}
	for _, gap := range answer.Absent {
		object.Absent = append(object.Absent, gapObject(gap))
	}
	object.Missing = slices.Compact(object.Missing)
	for _, pull := range answer.Pulls {
		object.Pulls = append(object.Pulls, pullObject(pull))
	}
	return object
}

func ageMs(host client.Host) int64 { return (host.Age + time.Millisecond - 1).Milliseconds() }

func printAnswer(out, warnings io.Writer, q client.Query, answer *client.Answer) error {
	buffered := bufio.NewWriter(out)
	columns := tabwriter.NewWriter(buffered, 0, 0, 2, ' ', 0)
	switch {
	case q.GroupBy != "" || len(q.Sum) > 0:
		printTotals(columns, q, answer.Totals)
	case q.Count:
		fmt.Fprintln(columns, answer.Count)
	case len(answer.Hosts) == 0:
		fmt.Fprintln(columns, "no hosts")
	default:
		fmt.Fprintln(columns, "HOST\tSITE\tAGE\tREPORT")
	}
	for _, host := range answer.Hosts {
		fmt.Fprintf(columns, "%s\t%s\t%dms\t%s\n", host.ID, host.Site, ageMs(host), describeHost(host))
	}
	if q.Explain {
		fmt.Fprintln(columns, "\nREGION\tGROUP\tMEMBER\tSCANNED\tRETURNED")
	}
	for _, pull := range answer.Pulls {
		fmt.Fprintf(columns, "%s\t%s\t%s\t%d\t%d\n", pull.Region, pull.Group, pull.Member, pull.Scanned, pull.Returned)
	}
	if err := columns.Flush(); err != nil {
		return err
	}
	if err := buffered.Flush(); err != nil {
		return err
	}
	printGaps(warnings, "incomplete", answer.Missing)
	printGaps(warnings, "absent", answer.Absent)
	if c := answer.Census; c.Silent+c.UnreachableSites > 0 {
		fmt.Fprintf(warnings, "hosts: %d expected, %d silent, %d unreachable; unreachable sites: %d\n", c.Expected, c.Silent, c.Unreachable, c.UnreachableSites)
	}
	if answer.LimitReached {
		fmt.Fprintln(warnings, "limit reached: more hosts may match")
	}
	return nil
}

func printTotals(out io.Writer, q client.Query, totals []client.Total) {
	line := func(key string, cells ...string) {
		if q.GroupBy != "" {
			cells = append([]string{key}, cells...)
		}
		fmt.Fprintln(out, strings.Join(cells, "\t"))
	}
	line(q.GroupBy, append([]string{"hosts"}, q.Sum...)...)
	for _, total := range totals {
		cells := []string{strconv.Itoa(total.Hosts)}
		for _, name := range q.Sum {
			cells = append(cells, quantity.FormatAttribute(name, total.Sums[name]))
		}
		line(cmp.Or(total.Key, "-"), cells...)
	}
}

func describeHost(host client.Host) string {
	values := host.Labels()
	for name, text := range values {
		if text == "" || strings.ContainsAny(text, ` "`) {
			values[name] = strconv.Quote(text)
		}
	}
	for name, value := range host.Attrs() {
		values[name] = quantity.FormatAttribute(name, value)
	}
	var pairs []string
	for _, name := range slices.Sorted(maps.Keys(values)) {
		pairs = append(pairs, name+"="+values[name])
	}
	return strings.Join(pairs, " ")
}

// printGaps gives each reason one line, with the first few of its places.
func printGaps(out io.Writer, kind string, gaps []client.Gap) {
	const shown = 8
	places := map[string][]string{}
	for _, gap := range gaps {
		name := gap.Name()
		switch {
		case gap.SilentHosts > 0 && gap.SilentHost == "":
			name += fmt.Sprintf(" (%d not heard since its node started)", gap.SilentHosts)
		case gap.SilentHosts > 1:
			name += fmt.Sprintf(" (%s and %d more are silent)", gap.SilentHost, gap.SilentHosts-1)
		case gap.SilentHosts == 1:
			name += fmt.Sprintf(" (%s is silent)", gap.SilentHost)
		}
		places[gap.Reason] = append(places[gap.Reason], name)
	}
	for _, reason := range slices.Sorted(maps.Keys(places)) {
		names := places[reason]
		if len(names) > shown {
			names = append(names[:shown], fmt.Sprintf("%d more", len(names)-shown))
		}
		fmt.Fprintf(out, "%s: %s: %s\n", kind, strings.Join(names, ", "), reason)
	}
}
