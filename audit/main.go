// Audit checks Kestrel's promises from outside: it records what clients send and get back while
// nodes fail, and judges the record. See README.md.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"maps"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"example.com/kestrel/audit/actor"
	"example.com/kestrel/audit/chaos"
	"example.com/kestrel/audit/record"
	"example.com/kestrel/audit/verdict"
)

func main() {
	actor.Main()
	if err := run(); err != nil {
		fmt.Fprintln(os.Stderr, "audit:", err)
		os.Exit(1)
	}
}

func run() error {
	var options chaos.Options
	first := flag.Uint64("seed", 1, "the first seed")
	seeds := flag.Uint64("seeds", 1, "how many seeds to run, one after another")
	only := flag.String("faults", "", "draw only from these, separated by commas: "+strings.Join(chaos.Names(), ", "))
	beside := flag.String("beside", "", "add each of these faults to every round, separated by commas")
	again := flag.String("check", "", "judge the history in this run's `directory` again, and run nothing")
	keep := flag.Bool("keep", false, "keep the history, disks and logs of seeds that pass, too")
	flag.IntVar(&options.Rounds, "rounds", 8, "rounds of overlapping faults for each seed")
	flag.IntVar(&options.Overlap, "overlap", 6, "the most faults in a round")
	flag.Func("fleet", "the sites of each region, such as 2,2,1; by default the seed draws them", func(text string) error {
		for field := range strings.SplitSeq(text, ",") {
			sites, err := strconv.Atoi(field)
			if err != nil || sites < 1 {
				return fmt.Errorf("%q is no number of sites", field)
			}
			options.Fleet = append(options.Fleet, sites)
		}
		return nil
	})
	flag.DurationVar(&options.Pace, "pace", 50*time.Millisecond, "the mean pause in each client loop; less is more load")
	flag.BoolVar(&options.Small, "small", false, "five sites on loopback with brief faults, which needs no root")
	flag.StringVar(&options.Binary, "binary", "", "the kestrel command; by default it is built from this checkout")
	flag.StringVar(&options.From, "from", "", "the kestrel command of an earlier release: start on it, and upgrade under load")
	flag.StringVar(&options.Next, "next", "", "the kestrel command of a release with a newer format: roll it out, and turn that on halfway")
	flag.StringVar(&options.OldActor, "old-actor", "", "the audit program of an earlier release: its actors, with its client library, replace half of these")
	flag.BoolVar(&options.Whole, "whole", false, "also create records with values, ask for bundles, use a key space and drain to a successor")
	flag.BoolVar(&options.Quotas, "quotas", false, "add a tenant that presses against its quota, and put the records that fail over above theirs")
	flag.BoolVar(&options.Feeds, "feeds", false, "add a consumer of the feed that is often away, and others that take snapshots")
	flag.BoolVar(&options.Backup, "backup", false, "run backup --follow, kill it between rounds, and in the end restore from it")
	flag.BoolVar(&options.Varied, "varied", false, "give some actors every node's address, and some a TTL of 4 or 10 s")
	flag.DurationVar(&options.TTL, "ttl", 0, "every actor's TTL, in place of the default or a -varied one")
	flag.DurationVar(&options.FleetTTL, "fleet-ttl", 0, "the topology's ttl, with regions 20 ms apart")
	flag.StringVar(&options.Spread, "spread", "", "the voter_spread, in place of the seed's")
	flag.Float64Var(&options.Loss, "loss", 0, "the `fraction` of packets that are lost between regions throughout; it excuses nothing")
	flag.StringVar(&options.Python, "python", "", "the `folder` of the Python client: each region gets a controller that uses it")
	flag.StringVar(&options.Java, "java", "", "the class `path` of Member.java: each region gets a Python and a Java member of the pool, behind sidecars")
	flag.BoolVar(&options.Holds, "holds", false, "have each site queue to run a program under kestrel hold")
	flag.Float64Var(&options.Limits.CPU, "site-cpu", 0, "the most `cores` that a node may use")
	megabytes := flag.Int64("site-memory", 0, "the most `MB` that a node may use")
	flag.BoolVar(&options.Lasting, "lasting", false, "let every round's faults outlast the promised 15 s")
	flag.BoolVar(&options.SavedNoHosts, "saved-no-hosts", false, "the -from release is 0.4.0 or older, so the upgrade ends by declaring silent hosts gone")
	flag.BoolVar(&options.ExcuseSilentHosts, "excuse-silent-hosts", false, "while a node runs the -from release; 0.1.0 made no promise about them")
	flag.IntVar(&options.Large, "large", 200, "one write in this many has a value of up to 250 kB")
	flag.IntVar(&options.Bulk, "bulk", 0, "more records for each site, to which every write is of up to 16 kB")
	flag.IntVar(&options.Bystanders, "bystanders", 0, "more sites in the first region, with a node and no actor")
	flag.BoolVar(&options.Guests, "guests", false, "hand records to short-lived controllers that have used no cell")
	flag.BoolVar(&options.Crowd, "crowd", false, "put the -bulk in one cell, and start the faults once its homes move by themselves")
	flag.Parse()
	options.Limits.MemoryBytes = *megabytes * 1_000_000
	if (options.Whole || options.Quotas) && options.OldActor != "" {
		return errors.New("an -old-actor would not keep to the rules of -whole or -quotas")
	}
	if options.Java != "" && options.Python == "" {
		return errors.New("-java needs -python")
	}
	if options.Crowd && options.Bulk == 0 {
		return errors.New("-crowd needs -bulk")
	}
	if options.Small && options.Bystanders > 0 {
		return errors.New("-small has no room for -bystanders")
	}
	if options.Small && (options.FleetTTL > 0 || options.Spread != "" || options.Loss > 0) {
		return errors.New("-small takes no -fleet-ttl, -spread or -loss")
	}
	if options.Fleet != nil && (options.Small || len(options.Fleet) < 3) {
		return errors.New("-fleet needs three regions or more, and no -small")
	}
	if options.Large < 1 || options.Overlap < 1 {
		return errors.New("-large and -overlap must be at least 1")
	}
	if *again != "" {
		return judge(os.Stdout, *again)
	}
	if *only != "" {
		options.Faults = strings.Split(*only, ",")
	}
	if *beside != "" {
		options.Beside = strings.Split(*beside, ",")
	}
	for _, name := range slices.Concat(options.Faults, options.Beside) {
		if !slices.Contains(chaos.Names(), name) {
			return fmt.Errorf("there is no fault %q", name)
		}
		if name == "roll" && options.Next == "" {
			return errors.New("the fault roll needs -next")
		}
		if options.Java == "" && slices.Contains([]string{"member", "sidecar", "sidecar-kill", "jvm-pause"}, name) {
			return fmt.Errorf("the fault %s needs -java", name)
		}
		if (name == "python" && options.Python == "") || (name == "hold" && !options.Holds) {
			return errors.New("the faults python and hold need -python and -holds")
		}
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	root, err := os.MkdirTemp("", "kestrel-audit-")
	if err != nil {
		return err
	}
	if options.Binary == "" {
		options.Binary = filepath.Join(root, "kestrel")
		if out, err := exec.CommandContext(ctx, "go", "build", "-o", options.Binary, "example.com/kestrel/cmd/kestrel").CombinedOutput(); err != nil {
			return fmt.Errorf("build: %w: %s", err, out)
		}
	}
	var failures error
	for seed := *first; seed < *first+*seeds && ctx.Err() == nil; seed++ {
		options.Seed, options.Dir = seed, filepath.Join(root, fmt.Sprint("seed-", seed))
		fmt.Printf("seed %d in %s\n", seed, options.Dir)
		if err := errors.Join(chaos.Run(ctx, options), judge(os.Stdout, options.Dir)); err != nil {
			failures = errors.Join(failures, fmt.Errorf("seed %d, kept in %s: %w", seed, options.Dir, err))
		} else if !*keep {
			if err := os.RemoveAll(options.Dir); err != nil {
				return err
			}
		}
	}
	if failures != nil {
		return failures
	}
	fmt.Println("every promise held")
	if *keep {
		return nil
	}
	return os.RemoveAll(root)
}

// judge prints what a run covered, and the first violations of each rule.
func judge(out io.Writer, dir string) error {
	const shownPerRule = 3
	history, err := record.Load(chaos.History(dir))
	if err != nil {
		return err
	}
	if len(history) == 0 {
		return errors.New("no history")
	}
	result := verdict.Check(history)
	var counts []string
	for _, name := range slices.Sorted(maps.Keys(result.Counts)) {
		counts = append(counts, fmt.Sprint(name, " ", result.Counts[name]))
	}
	fmt.Fprintf(out, "  %d entries: %s\n", len(history), strings.Join(counts, ", "))
	rules := map[string]int{}
	for _, v := range result.Violations {
		if rules[v.Rule]++; rules[v.Rule] > shownPerRule {
			continue
		}
		fmt.Fprintf(out, "  BROKEN %s: %s\n", v.Rule, v.Text)
		for _, e := range v.Evidence {
			if e.Claims != nil {
				fmt.Fprintf(out, "    the round from %.3f, with all its faults from %.3f to %.3f\n", e.Call.Seconds(), e.Claims.From.Seconds(), e.Claims.Until.Seconds())
				continue
			}
			line, _ := json.Marshal(e)
			fmt.Fprintf(out, "    %.900s\n", line)
		}
	}
	if len(rules) == 0 {
		return nil
	}
	for _, e := range history {
		if e.Kind == record.Fault && !strings.HasSuffix(e.Detail, "ended: signal: killed") {
			fmt.Fprintf(out, "  %.3f %.200s\n", e.Call.Seconds(), e.Detail)
		}
	}
	return fmt.Errorf("violations by rule: %v", rules)
}
