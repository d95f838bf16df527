package drill

import (
	"flag"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/lab/virtual/virtualtest"
)

var (
	allTwins = flag.Bool("twins.all", false, "run every test on virtual time, not only the quick ones")
	tryAll   = flag.Bool("twins.try", false, "play drills that have no twin too. Name them with -run: a flood on unlimited processors takes gigabytes")
)

// These drills also run on virtual time. Each has been seen to fail there on a planted bug: see journal/virtual-time.md.
var (
	quickTwins = []string{"region-cut", "pause-site", "node-dies", "blackout"}
	otherTwins = []string{
		"region-dark", "two-regions-down", "second-region", "heirs-die", "burst-crash", "burst-reboot", "burst-reboot-of-six", "dark-then-reboot",
		"region-deaf", "region-mute", "backbone-split", "link-cut", "flapping", "no-majority", "blips",
		"site-dies", "sponsors-die", "pause-owner", "pause-leader", "parents-stopped", "controller-crash",
		"empty-disks", "old-disks", "crash-all", "power-cut", "stalled-disks", "corrupt-disks", "clocks-apart",
		"calm", "handoff", "prepared-handoff", "drain", "home-moves", "rolling-restart", "rolling-upgrade", "evacuate", "skewed-load",
		"search-flapping", "search-surge", "search-placement", "search-members-die", "search-pauses", "search-split", "search-flood",
		"slow-sites", "narrow-sites", "lossy-sites", "stuttering-sites", "starved-sites", "starved-return",
	}
)

// These twins stand in for their drills in CI. Each was checked by someone who did not write it: see journal/checking-the-twins.md.
var standIns = []string{
	"region-deaf", "region-mute", "backbone-split", "link-cut", "flapping", "no-majority", "sponsors-die", "slow-sites",
	"calm", "handoff", "prepared-handoff", "drain", "home-moves", "evacuate", "skewed-load",
	"search-flapping", "search-surge", "search-placement", "search-members-die", "search-split",
}

func TestTwins(t *testing.T) {
	if *allTwins {
		t.Parallel()
	}
	for _, scenario := range Scenarios() {
		if slices.Contains(quickTwins, scenario.Name) || *allTwins && slices.Contains(otherTwins, scenario.Name) || *tryAll {
			t.Run(scenario.Name, func(t *testing.T) { testVirtually(t, scenario) })
		}
	}
}

func TestEveryTwinIsADrill(t *testing.T) {
	var names []string
	for _, scenario := range Scenarios() {
		names = append(names, scenario.Name)
	}
	require.Subset(t, names, slices.Concat(quickTwins, otherTwins))
	require.Subset(t, slices.Concat(quickTwins, otherTwins), standIns)
}

func TestVirtualFaults(t *testing.T) {
	needsAllTwins(t)
	t.Parallel()
	for _, scenario := range virtualScenarios {
		t.Run(scenario.Name, func(t *testing.T) { testVirtually(t, scenario) })
	}
}

func needsAllTwins(t *testing.T) {
	if !*allTwins {
		t.Skip("needs -twins.all")
	}
}

func testVirtually(t *testing.T, scenario Scenario) {
	t.Parallel()
	virtualtest.Test(t, func(t *testing.T) {
		requirePassed(t, playVirtually(t, scenario, testOptions(t, scenario)))
	})
}

// playVirtually is Run for the body of a virtualtest.Test.
func playVirtually(t *testing.T, scenario Scenario, o Options) *Result {
	result, err := runOn(t.Context(), &virtualFleet{}, scenario, o)
	require.NoError(t, err)
	return result
}
